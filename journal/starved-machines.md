# Many starved machines

The [full-size run](separate-machines.md#full) failed through the reactions to machines that lacked CPU time.
