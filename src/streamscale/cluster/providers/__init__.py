"""Node providers, which start and stop machines for the controller."""
