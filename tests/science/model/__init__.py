"""The observation in NumPy, written from docs/observation.md and the modules' documentation alone.

It shares no code with the product. Keep it so: when the two disagree, settle it by the documentation.
"""
