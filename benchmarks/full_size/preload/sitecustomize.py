from benchmarks.full_size.tracing import install_hooks

install_hooks()
