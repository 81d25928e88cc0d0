"""Predicts what autoscaling would save on Flink jobs, by replaying their past traffic in the simulator."""
