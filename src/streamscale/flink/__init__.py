"""Autoscales Apache Flink jobs through the REST API."""
