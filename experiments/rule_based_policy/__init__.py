"""The earlier default policy, with eight scale-up triggers. policy_ablation.py runs it as the variant `rule-based`."""
