"""The `streamscale` command. Each subcommand has its own module."""
