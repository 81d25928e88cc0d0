"""The JSON Lines source, and the JSON Lines and Parquet sinks."""
