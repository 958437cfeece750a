package io.quorumlog.simulated;

import io.quorumlog.runtime.NodeRuntime;
import java.util.List;
import java.util.function.BooleanSupplier;

class SimulatedRuntimeContractTest extends RuntimeContractTest {
  private final Simulator simulator = new Simulator(1);

  SimulatedRuntimeContractTest() {
    simulator.allowHalts(_ -> true);
  }

  @Override
  TestNode startNode() {
    SimulatedMachine machine = simulator.addMachine("host-" + simulator.getMachines().size());
    NodeRuntime runtime = machine.startProcess();
    return new TestNode(
        runtime, runtime.createEventLoop("main"), machine.getInternalEndpoint(), machine::crash);
  }

  @Override
  void waitUntil(String description, BooleanSupplier condition) {
    simulator.waitUntil(description, condition);
  }

  @Override
  List<Throwable> getHaltCauses() {
    return simulator.getHalts().stream().map(Halt::cause).toList();
  }
}
