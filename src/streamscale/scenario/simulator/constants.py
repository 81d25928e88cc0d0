"""The constants of the simulated engine."""

# Busy time of one operator in one subtask for each epoch, whatever the epoch's size.
STATELESS_EPOCH_COST_S = 0.0003
STATEFUL_EPOCH_COST_S = 0.002
REWRITTEN_BYTE_COST_US = 0.011  # for each byte of state_update_bytes
# The coordinator shortens epochs until one passes through all stages in this time.
PIPELINE_LATENCY_S = 0.5
MAX_EPOCH_S = 1.0
MIN_EPOCH_S = 0.1
BACKLOG_EPOCHS_PER_STAGE = 3  # in flight
EPOCH_S_PER_NODE = 0.00022  # the coordinator's messages lengthen the epochs of the widest jobs
EXCHANGE_S_PER_SUBTASK = 0.0001  # a sender serves the subtasks of the next stage in turn
# A job with a backlog shortens its checkpoint interval, to at least this fraction, if that keeps it within its target.
MIN_INTERVAL_FRACTION = 0.25
COMMIT_LATENCY_S = 0.05
# In multiples of store_latency_s: the slowest node's upload, the manifest, and a reader's requests.
COMMIT_STORE_LATENCIES = 5
# Gauges such as OperatorMetrics.max_busy_fraction cover about this time.
GAUGE_WINDOW_S = 3.0
# The coordinator's decaying counts by key group have the sampling noise of this time.
KEY_GROUP_SAMPLE_S = 37.0

# The shares of the variance of node speeds, by the time in seconds within which that part changes.
SPEED_VARIANCE_SHARES = {3600.0: 0.5, 60.0: 0.3, 3.0: 0.2}
SLOWDOWN_LOGNORMAL_SHAPE = 0.5  # a few nodes are much slower than the mean, and none is much faster

SHIFT_DELAY_S = 1.5  # the time constant with which loans follow the speeds
MIN_SHIFTED_LOAD = 0.75  # shifts relieve no worker below this load,
SHIFT_MARGIN = 0.07  # nor below this excess over its group's level
MIN_KEPT_SHARE = 0.2  # of a lender's own records
BORROWED_COST_RATIO = 1.5  # of a record whose value may have to be read from its owner
CONTINUED_LOAN_FRACTION = 0.9  # through the switch of a live rescale
# The runs on shared hosts show these costs of a wide job too. See journal/simulator-model.md.
EXCHANGE_EPOCH_COST_S = 0.0005  # of a subtask in each epoch, for each subtask of its group
MAX_EXCHANGE_SUBTASK_COUNT = 12  # wider groups cost no more
FILL_TRANSIT_COUNT = 4  # the shifts that fill added subtasks take at least this many checkpoints' transit times
FILL_BUSY_RATIO = 0.7  # an added worker's mean load while it downloads, relative to the others'
QUEUE_S_PER_STAGE = 0.1  # the epochs in flight hold this much work for each stage, wherever it queues

RESERVE_S = 0.3  # reservations at the agents
WORKER_START_S = 0.06  # a node starts its new workers in turn
DEPLOY_S_PER_WORKER = 0.0004  # the coordinator builds and sends an assignment
INTERIM_SWITCH_S = 1.5  # from the start of a scale-up's workers to their first loans
BORROWED_AHEAD_SHARE = 0.25  # of its key groups, that an added subtask processes before it has downloaded them
SWITCH_PAUSE_S_PER_STAGE = 0.02
MIN_RESCALE_COMMIT_S = 0.4  # from the switch to the first checkpoint of the new generation
# Prefetch that has not caught up after this multiple of its first round switches with a longer pause.
MAX_PREFETCH_ROUNDS = 4.0
RESTART_S = 0.2  # stopping and starting the workers, without loading state

CRASH_DETECTION_S = 0.1
SILENCE_DETECTION_S = 1.0
RECOVERY_S = 0.3
FAILOVER_S = 3.0  # of a coordinator or controller: lease expiry and takeover
METADATA_ELECTION_S = 1.4
LOST_NODE_RELEASE_S = 30.0
