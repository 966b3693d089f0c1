"""A script's set of texts, when the job is resumed or mended from a run with another hash seed."""

import copy
import functools
import os
import pickle
import subprocess
import sys

import pytest

import kahn
from kahn.stages.instance import Instance
from kahn.stages.likeness import is_alike, reorders_a_set

SCRIPT = """
import kahn
from kahn.stages.shipping import pack

NAMES = {kind}("abcdefghij")
VALUE = {value}

class Names(kahn.Stage):
    out = kahn.Out("u1", most=64)
    def start(self, state):
        state.first = {use}
    def open(self):
        self.first = {use}
    def fire(self, state):
        self.out.write([state.first == self.first == {use}, {more}])

print(pack(Names())[0])
"""


@functools.cache
def packed(seed, kind="set", value="1", use="list(NAMES)", more="bool(VALUE)"):
    script = SCRIPT.format(kind=kind, value=value, use=use, more=more)
    environment = os.environ | {"PYTHONHASHSEED": str(seed)}
    return subprocess.check_output([sys.executable, "-c", script], text=True, env=environment)


def opened(code, saved=None):
    (instance := Instance(code)).open()
    if saved:
        instance.restore(saved)
    return instance


def script_of(instance):
    return instance.stage.fire.__globals__


def lines_up(*codes, saved=None):
    """Whether the state, `open` and `fire` agree, with each code in turn."""
    for code in codes:
        if (instance := opened(code, saved)).fire_apart([]) != [(0, b"\1\1")]:
            return False
        saved = instance.save()
    return True


@pytest.mark.parametrize("kind", ["set", "frozenset"])
def test_the_stage_has_the_order_from_which_the_script_made_a_value(kind):
    code = packed(1, kind, value="list(NAMES)", more="VALUE == state.first")
    assert lines_up(code, code)


def test_the_order_does_not_make_another_stage():
    assert opened(packed(1)).state.first != opened(packed(2)).state.first
    assert is_alike(packed(1), packed(2))


@pytest.mark.parametrize("value", ["1", "0.5"])
def test_a_mend_of_code_keeps_the_order_that_the_state_follows(value):
    mended = packed(2, value=value, more="VALUE > 0")
    assert lines_up(packed(1, value=value), mended, mended)


def test_a_float_may_follow_the_order_too():
    first = "float(ord([*NAMES][0]))"
    with pytest.raises(kahn.StageError, match="in place of the set"):
        lines_up(*(packed(seed, value=first, more=f"VALUE == {first}") for seed in (1, 2)))


@pytest.mark.parametrize("copied", [lambda it: it, copy.deepcopy])
def test_a_states_copy_has_the_order_of_the_scripts_set(copied):
    old, new = (packed(seed, value="list(NAMES)", use="('a' in NAMES)") for seed in (1, 2))
    first = opened(old)
    first.state.names = copied(script_of(first)["NAMES"])
    mended = opened(new, first.save())
    assert list(mended.state.names) == script_of(mended)["VALUE"]
    with pytest.raises(kahn.StageError, match="in place of the set"):
        opened(old, mended.save())


def test_a_mend_that_drops_an_equal_set_does_not_reorder_the_other():
    use = "(len(VALUE) and list(NAMES))"
    for kept in use, "(len(NAMES) and list(VALUE))":
        with pytest.raises(kahn.StageError, match="in place of the set"):
            lines_up(packed(1, value="set(NAMES)", use=kept), packed(2, value="'a'", use=use))


def test_a_mend_whose_values_may_follow_another_order_names_the_old_one():
    old, new = (packed(seed, value="list(NAMES)") for seed in (1, 2))
    with pytest.raises(kahn.StageError) as refusal:
        lines_up(old, new)
    advised = str(refusal.value).partition("in place of the set: ")[2]
    assert lines_up(
        old, packed(2, f"(lambda _: {advised})", value="list(NAMES)", more="VALUE == state.first")
    )


@pytest.mark.parametrize("use", ["('a' in NAMES)", "sorted(NAMES)", "list(NAMES - {'a'})"])
def test_any_value_may_be_mended_if_the_order_is_not_used(use):
    assert lines_up(packed(1, use=use), packed(2, use=use, value="2"))


def test_a_state_of_an_earlier_release_goes_on_with_the_workers_order_as_a_tuple():
    saved = pickle.dumps(({"first": list(set("abcdefghij"))}, 0, [], b"another"))
    with pytest.raises(kahn.StageError) as refusal:
        lines_up(packed(1), saved=saved)
    advised = packed(1, f"(lambda _: {str(refusal.value).partition('in place of the set: ')[2]})")
    assert lines_up(advised, advised, saved=saved)


def test_such_a_set_goes_on_in_a_state_as_it_would_without_a_restore():
    def taken(restores):
        instance, items = opened(packed(1)), []
        instance.state.left = script_of(instance)["NAMES"]
        for letter in "klamnb":
            items += [instance.state.left.pop(), instance.state.left.pop()]
            instance.state.left.add(letter)
            instance = opened(packed(1), instance.save()) if restores else instance
        return [*items, *instance.state.left]

    assert taken(restores=True) == taken(restores=False)
    assert taken(restores=True)[:2] == opened(packed(1)).state.first[:2]


def test_code_with_plain_sets_is_mended_only_with_their_order():
    # With this seed a set is packed as earlier releases did.
    assert lines_up(packed(0), packed(0), packed(0, value="2"))
    with pytest.raises(kahn.StageError, match="the workers' order"):
        lines_up(packed(0), packed(0), packed(1, value="list(NAMES)", more="VALUE == state.first"))


def test_plain_sets_for_look_ups_are_mended_from_any_script():
    assert lines_up(*(packed(seed, value=str(seed + 1), use="('a' in NAMES)") for seed in (0, 1, 2, 0)))


def test_a_mend_with_a_workers_hash_seed_does_not_reorder_a_set():
    with pytest.raises(kahn.StageError, match="in place of the set"):
        lines_up(packed(1), packed(0))


@pytest.mark.parametrize("kind", ["set", "frozenset"])
def test_only_a_workers_hash_seed_brings_a_layout(kind):
    script, other, file = (packed(seed, f"(lambda _: {kind}(map(str, range(99))))") for seed in (1, 2, 0))
    assert reorders_a_set(script, file) and reorders_a_set(file, script)
    assert not reorders_a_set(script, other) and not reorders_a_set(file, file)
