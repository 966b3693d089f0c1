"""Records what clients of a kahn cluster see under faults, and checks the record against docs/promises.md."""
