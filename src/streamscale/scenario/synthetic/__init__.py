"""The jobs of a scenario, written with the public job API. Workers import this package."""
