# The chart's uninstall test failed at times

- **Found by:** CI.
- **Symptom:** `test_uninstall_deletes_the_agent_pods` timed out, and its fixture raised `serviceaccounts "test-controller" not found`.
- **Cause:** The uninstall deleted the service account of a pod that had just been scheduled. The tests' kubelet ended on that error, and removed no more pods.
- **Fix:** Like a real kubelet, it retries a start that lacks an account or a secret, and removes a deleted pod that never started. The test is unchanged.
- **Test:** `test_kubelet_removes_a_pod_that_lost_its_service_account_before_its_start`
- **Cost:** None.
