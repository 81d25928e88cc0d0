# A missing output bundle stopped the job

Found by an independent check, s1-clients 11. The manual says that a damaged output bundle is only a gap in `read`, but the job failed at
its next restore: to save a request, small state segments shared their tick's output bundle.

Fix: state and output have separate bundles, written in parallel. Those of earlier releases keep their state until it is superseded.

Test: `test_state_never_shares_a_bundle_with_output`. Cost: one more PUT for each tick in which a node has state changes and over 4 KiB
of output. A simulation now assumes 2.3 instead of 1.3 per node second, which lowers the calculated example's net saving from 48% to 44%.
