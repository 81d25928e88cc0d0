"""What `streamscale state` would show for a job that runs in streamscale.testing."""

import copy

import numpy as np

from streamscale.engine.operators.inspection import describe_keys


def describe_stored_key(run, name, key):
    job = run._worker._environment.job
    operator = next(vertex.implementation for vertex in job.vertices if vertex.spec.name == name)
    mask = np.ones(job.key_group_count, bool)
    return describe_keys(name, copy.copy(operator), 1000, mask, operator.store.export_changes(mask, 0), [key])
