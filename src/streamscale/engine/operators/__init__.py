"""The operators that the job API builds and that workers run."""
