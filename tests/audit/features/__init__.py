"""The audit of adds, expiry, watches, the Kafka sink and backups. `run_features.py` runs it."""
