"""A per-operator autoscaler for stateful stream jobs, and the stream engine that it rescales."""
