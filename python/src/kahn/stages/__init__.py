"""Stages written in Python.

`stage` is what a user subclasses, and `instance` runs one, from its unpacked `code`. `saving` and `arrays` keep its state.
`shipping` turns it into a process of a network, with
what `environment` says of this machine. `host` is the program that a worker starts, and `trial` needs no worker.
"""
