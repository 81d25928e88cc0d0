from streamscale.scheduler.demand import compute_worker_loads


def get_worker_slots(weighted, demand):
    """Return the fraction of its slot that each worker reserves at normal speed."""
    return dict(zip(weighted.layout.worker_indexes, compute_worker_loads(weighted, demand).tolist(), strict=True))
