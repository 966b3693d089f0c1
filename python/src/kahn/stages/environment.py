"""What a stage's output can depend on besides its own code: Python, packages and the processor.

Each fact is a short text. A job lists those that it needs, and runs only on workers that have them all.
"""

import functools
import hashlib
import os
import platform
import re
import sys
from collections.abc import Iterable
from importlib import metadata

from numpy._core import _multiarray_umath as cpu  # type: ignore[attr-defined]

STAGES_VERSION = 1
"""Raised with the `python` kind's version, when a worker and this package would misunderstand each other."""

PACKAGE = "package "


def offered() -> list[str]:
    names = {distribution.name for distribution in metadata.distributions()}
    return [*_system(), *_feature_facts(_features()), *filter(None, map(_package, filter(None, names)))]


def needed(modules: Iterable[str], avx512: bool) -> tuple[list[str], dict[str, str]]:
    """The facts for a stage that uses these modules, and settings that hold any processor to the same code."""
    features = [name for name in _features() if avx512 or not name.startswith(("AVX512", "X86_V4"))]
    settings = {"NPY_ENABLE_CPU_FEATURES": " ".join([*cpu.__cpu_baseline__, *features])}
    if platform.machine() == "x86_64":
        cores = [("AVX512_SKX", "X86_V4", "SkylakeX"), ("AVX2", "X86_V3", "Haswell")]
        core = next((core for *names, core in cores if set(names) & set(features)), "Nehalem")
        settings["OPENBLAS_CORETYPE"] = core
        if core == "Nehalem":
            settings["GLIBC_TUNABLES"] = "glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4"
    packages = filter(None, map(_package, _with_requirements(frozenset(modules))))
    return [*_system(), *_feature_facts(features), *sorted(set(packages))], settings


def requires(modules: Iterable[str], package: str) -> bool:
    """Whether a stage that uses these modules may use that package."""
    users = _with_requirements(frozenset(modules))
    # An extra counts too, since nothing says whether it was asked for.
    required = (_name_in(text).lower() for name in users for text in metadata.requires(name) or [])
    return package in {*modules, *required}


def lacking(needs: Iterable[str]) -> list[str]:
    """Those that don't hold here and now. A package may have changed since the worker started."""
    own = {*_system(), *_feature_facts(_features())}
    return [
        need
        for need in needs
        if need not in own and not (need.startswith(PACKAGE) and need == _package(need.split()[1]))
    ]


def _system() -> list[str]:
    python = f"{platform.python_implementation()} {sys.version_info.major}.{sys.version_info.minor}"
    # Its `sin` and `exp` change between versions.
    libc = os.confstr("CS_GNU_LIBC_VERSION") if "CS_GNU_LIBC_VERSION" in os.confstr_names else None
    # A job's cause names the first that is missing, in alphabetical order.
    return [
        f"$KAHN_PYTHON with kahn's package (stages {STAGES_VERSION})",
        f"{python} on {platform.machine()}",
        libc or "libc",
    ]


def _features() -> list[str]:
    return [name for name in cpu.__cpu_dispatch__ if cpu.__cpu_features__[name]]


def _feature_facts(features: list[str]) -> list[str]:
    return [f"CPU feature {name}" for name in features]


@functools.cache
def _package(name: str) -> str | None:
    """One version can have several builds, so the checksums of its files count too."""
    try:
        distribution = metadata.distribution(name)
    except metadata.PackageNotFoundError:
        return None
    lines = (distribution.read_text("RECORD") or "").splitlines()
    files = sorted(line for line in lines if not re.search(r"^\.\.|\.dist-info/|\.pyc,", line))
    build = hashlib.sha256("\n".join(files).encode()).hexdigest()[:8]
    return f"{PACKAGE}{distribution.name} {distribution.version} (build {build})"


@functools.cache
def _with_requirements(modules: frozenset[str]) -> set[str]:
    waiting = ["numpy", "cloudpickle"]
    for module in modules - {*waiting, "kahn"} - sys.stdlib_module_names:
        waiting += _owners().get(module, [])
    names = set()
    while waiting:
        if (name := waiting.pop()) not in names and _package(name):
            names.add(name)
            required = [
                text for text in metadata.requires(name) or [] if "extra" not in text.partition(";")[2]
            ]
            waiting += map(_name_in, required)
    return names


def _name_in(requirement: str) -> str:
    return re.split(r"[^\w.-]", requirement)[0]


_owners = functools.cache(metadata.packages_distributions)
