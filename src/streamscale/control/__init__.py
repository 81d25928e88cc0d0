"""The control loop that the controller and the simulator both run. No I/O."""
