<!-- Simulations are silent. A replay of one seed installs SimulatedTimeAppender. -->
<configuration>
  <root level="OFF"/>
</configuration>
