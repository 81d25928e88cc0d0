"""The metadata store: small records with compare-and-swap, watches and leases, on SQLite or etcd."""
