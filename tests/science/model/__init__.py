"""The observation in NumPy, written from docs/observation.md and the kernels' documentation alone.

It shares no code with the product. Keep it so: when the two disagree, settle it by the documentation.
"""
