"""The job API, the job context, and the interfaces of connectors."""
