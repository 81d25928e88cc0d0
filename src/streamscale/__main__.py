"""Entry point of `python -m streamscale`."""

import sys

from streamscale.cli.main import main

if __name__ == "__main__":
    sys.exit(main())
