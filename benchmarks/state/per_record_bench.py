"""benchmarks.sampled_bench, with per_record_job.py in place of the synthetic batch operators.

python -m benchmarks.state.per_record_bench scenarios/many-keys.toml --output results/many-keys
"""

import sys
from pathlib import Path

from benchmarks.sampled_bench import main
from streamscale.scenario.synthetic import definition

if __name__ == "__main__":
    definition.PROGRAM_SOURCE = Path(__file__).with_name("per_record_job.py").read_text()
    sys.exit(main())
