"""Runs the real control loop against a model of the engine, in virtual time."""
