"""Runs on many machines; README.md says how."""
