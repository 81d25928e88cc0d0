"""The source that reads the committed output of another job."""
