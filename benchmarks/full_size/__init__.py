"""The largest job on many machines, with a trace of where its time goes. See docs/bench.md."""
