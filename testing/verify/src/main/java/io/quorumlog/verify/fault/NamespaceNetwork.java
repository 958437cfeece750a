package io.quorumlog.verify.fault;

import io.quorumlog.launcher.Programs;
import java.io.IOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Gives each node its own network namespace, routed through this process's namespace, where
 * nftables drops chosen links. Clients in this namespace always reach every node.
 */
public final class NamespaceNetwork {
  /** The packets from one host to another. */
  record Link(String sourceHost, String targetHost) {}

  private static final String ADDRESS_PREFIX = "10.213.";

  private NamespaceNetwork() {}

  /**
   * Returns the command prefix that runs a program in new user, network, mount and process
   * namespaces, which vanish with it.
   */
  public static List<String> getSandboxCommand() {
    return List.of(
        "unshare",
        "--user",
        "--map-root-user",
        "--net",
        "--mount",
        "--pid",
        "--fork",
        "--mount-proc",
        "--kill-child");
  }

  static String getHost(int hostIndex) {
    return ADDRESS_PREFIX + hostIndex + ".2";
  }

  /** Returns the command prefix that runs a program on {@code host}. */
  public static List<String> getHostCommand(String host) {
    return List.of("ip", "netns", "exec", host);
  }

  /** Creates the hosts. It refuses to run in a namespace that has a real interface. */
  static void createHosts(int hostCount) throws IOException, InterruptedException {
    Programs.runProgram("", "ip", "link", "set", "lo", "up");
    for (NetworkInterface device : NetworkInterface.networkInterfaces().toList()) {
      if (device.isUp() && !device.isLoopback()) {
        throw new IOException(
            "not in a private network namespace: interface %s is up".formatted(device.getName()));
      }
    }
    Programs.runProgram("", "mount", "-t", "tmpfs", "tmpfs", "/run");
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
    for (int index = 0; index < hostCount; index++) {
      createHost(index);
    }
  }

  static void createHost(int index) throws IOException, InterruptedException {
    String host = getHost(index);
    String gateway = ADDRESS_PREFIX + index + ".1";
    Programs.runProgram(
        """
          netns add %1$s
          link add host%2$d type veth peer name eth0 netns %1$s
          address add %3$s/24 dev host%2$d
          link set host%2$d up
          """
            .formatted(host, index, gateway),
        "ip",
        "-batch",
        "-");
    Programs.runProgram(
        """
          link set lo up
          address add %s/24 dev eth0
          link set eth0 up
          route add default via %s
          """
            .formatted(host, gateway),
        "ip",
        "-netns",
        host,
        "-batch",
        "-");
  }

  /** Atomically replaces the set of links whose packets are dropped. */
  static void blockLinks(List<Link> links) throws IOException, InterruptedException {
    String rules =
        links.stream()
            .map(
                link ->
                    "ip saddr %s ip daddr %s drop".formatted(link.sourceHost(), link.targetHost()))
            .collect(Collectors.joining("\n"));
    Programs.runProgram(
        """
        flush ruleset
        table ip faults {
          chain forward {
            type filter hook forward priority 0
            %s
          }
        }
        """
            .formatted(rules),
        "nft",
        "-f",
        "-");
  }
}
