from benchmarks.busy_rescale.links import install_hooks

install_hooks()
