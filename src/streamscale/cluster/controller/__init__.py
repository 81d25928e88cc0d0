"""The controller process: leader election, the control cycle, node management and the HTTP API."""
