"""Node agent, coordinator, controller, metadata store and node providers."""
