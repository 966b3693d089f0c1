"""Code and values that pickling would change give a stage what they give plain Python."""

import abc
import contextlib
import dataclasses
import decimal
import enum
import io
import math
import os
import random
import subprocess
import sys
import time
import types

import numpy as np
import pytest

import kahn
from kahn.stages.instance import Instance
from kahn.stages.likeness import is_alike
from kahn.stages.shipping import pack


def stage_of(answer):
    class Answer(kahn.Stage):
        out = kahn.Out(np.float64, most=64)

        def fire(self, state):
            self.out.write(answer())

    return Answer()


def tried(stage):
    return kahn.Trial(stage, most_firings=1).run()["out"][0].tolist()


def frozen_keys():
    @dataclasses.dataclass(frozen=True)
    class Pair:
        first: int

        def is_listed(self):
            return [self in one, self in two, (self, 0) in nested]

    one, two, nested = frozenset([Pair(1)]), frozenset([Pair(1), Pair(2)]), {(Pair(1), 0): 1}
    return lambda: Pair(1).is_listed() + Pair(3).is_listed()


def registry_of_a_metaclass():
    known = []

    class Registering(abc.ABCMeta):
        def __new__(cls, name, bases, names, **_):
            known.append(made := super().__new__(cls, name, bases, names))
            return made

        def __init__(cls, *arguments, **_):
            super().__init__(*arguments)
            known.append(cls)

    class Base(metaclass=Registering):
        pass

    class Derived(Base):
        pass

    return lambda: [len(known), issubclass(Derived, Base), len(known) + bool(Registering("New", (), {}))]


def hook_with_an_argument():
    known = {}

    class Base:
        def __init_subclass__(cls, *, gain):
            known[gain] = cls

    class Derived(Base, gain=3):
        pass

    return lambda: [known[3] is Derived, len(known)]


def combined_flags():
    class Flags(enum.Flag):
        NONE = 0
        X = 1
        Y = 2
        BOTH = 3

    return lambda: [len(Flags.__members__), Flags["BOTH"].value, (Flags.X | Flags.Y) is Flags.BOTH]


@pytest.mark.parametrize(
    "case", [frozen_keys, registry_of_a_metaclass, hook_with_an_argument, combined_flags]
)
def test_classes_are_as_they_were_defined(case):
    assert tried(stage_of(case())) == case()()


def test_a_stage_has_the_settings_that_it_was_packed_with_and_no_others():
    def third():
        return [float(decimal.Decimal(1) / 3)]

    with decimal.localcontext(prec=2):
        coarse = Instance(pack(stage_of(third))[0])
    fine = Instance(pack(stage_of(third))[0])
    assert [np.frombuffer(it.fire_apart([])[0][1])[0] for it in (coarse, fine)] == [0.33, 1 / 3]


def test_a_stage_has_the_print_options_that_it_was_packed_with_and_no_others():
    stage = stage_of(lambda: [len(str(np.array([1 / 3])))])
    with np.printoptions(formatter={"float": lambda it: f"{it:.1f}"}):
        short = Instance(pack(stage)[0])
    usual = Instance(pack(stage)[0])
    assert [np.frombuffer(it.fire_apart([])[0][1])[0] for it in (short, usual)] == [5, 12]


@pytest.mark.parametrize(
    "text",
    [
        lambda it: f"{it}",
        lambda it: "%s" % it,  # noqa: UP031
        lambda it: "{}".format(it),  # noqa: UP032
        lambda it: np.array2string(it),
        np.array_str,
        str,
    ],
)
def test_print_options_reach_each_way_of_making_text(text):
    with np.printoptions(precision=2):
        code = pack(stage_of(lambda: [len(text(np.array([1 / 3])))]))[0]
    assert np.frombuffer(Instance(code).fire_apart([])[0][1]).tolist() == [6]


def test_print_options_reach_text_that_a_package_makes():
    from string import Formatter

    stage = stage_of(lambda: [len(Formatter().convert_field(np.array([1 / 3]), "s"))])
    with np.printoptions(precision=2):
        code = pack(stage)[0]
    assert np.frombuffer(Instance(code).fire_apart([])[0][1]).tolist() == [6]


def test_print_options_are_no_part_of_a_stage_that_makes_no_text():
    stage = stage_of(lambda: np.arange(3.0) % 2)
    with np.printoptions(precision=2):
        code = pack(stage)[0]
    assert is_alike(code, pack(stage)[0])


def test_a_scripts_own_nan_is_itself_in_a_stage():
    missing = float("nan")
    marks = {missing: 1}
    instance = Instance(pack(stage_of(lambda: [marks.get(missing, 0)]))[0])
    assert np.frombuffer(instance.fire_apart([])[0][1])[0] == 1


def test_any_nan_is_itself_after_a_restore():
    stage = stage_of(list)
    stage.missing = float("nan")
    old, new, own = Instance(pack(stage)[0]), Instance(pack(stage)[0]), float("nan")
    old.state.marks, old.state.own = {old.stage.missing: 1, own: 2, float("nan"): 3}, own
    new.restore(old.save())
    assert [new.state.marks[it] for it in (new.stage.missing, new.state.own)] == [1, 2]


def with_values(**values):
    vars(stage := stage_of(list)).update(values)
    (instance := Instance(pack(stage)[0])).open()
    return instance


@pytest.mark.parametrize("kind", [float, np.float32])
def test_a_nan_is_known_by_its_name_after_a_mend(kind):
    old = with_values(missing=kind("nan"), other=kind("nan"))
    old.state.last = old.stage.missing
    for names in ["missing"], ["other", "missing"], ["more", "missing", "other"]:
        (new := with_values(**{name: kind("nan") for name in names})).restore(old.save())
        assert new.state.last is new.stage.missing
    (new := with_values(missing=0, other=kind("nan"))).restore(old.save())
    assert type(new.state.last) is kind and np.isnan(new.state.last) and new.state.last is not new.stage.other
    with pytest.raises(kahn.StageError, match="the NaN of `self.missing`"):
        with_values(renamed=kind("nan")).restore(old.save())


def test_a_modules_nan_is_itself_in_a_stage_and_after_a_restore():
    marks = {np.nan: 1, math.nan: 2}
    instance = Instance(pack(stage_of(lambda: [marks[np.nan], marks[math.nan]]))[0])
    assert np.frombuffer(instance.fire_apart([])[0][1]).tolist() == [1, 2]
    instance.state.marks = [np.nan, math.nan, float("nan")]
    instance.restore(instance.save())
    assert [marks.get(it) for it in instance.state.marks] == [1, 2, None]


def test_a_setting_of_another_package_is_sent():
    from astropy import cosmology

    with cosmology.default_cosmology.set("WMAP5"):
        code = pack(stage_of(lambda: [cosmology.default_cosmology.get().H0.value]))[0]
    assert np.frombuffer(Instance(code).fire_apart([])[0][1])[0] == cosmology.WMAP5.H0.value


def test_a_cosmology_of_a_stages_own_is_no_other_stages():
    from astropy import cosmology

    stage = stage_of(lambda: [cosmology.default_cosmology.get().H0.value])
    with cosmology.default_cosmology.set(cosmology.FlatLambdaCDM(H0=50, Om0=0.3)):
        own = Instance(pack(stage)[0])
    usual = Instance(pack(stage)[0])
    assert not usual.code.settings
    written = [np.frombuffer(it.fire_apart([])[0][1])[0] for it in (own, usual)]
    assert written == [50, cosmology.Planck18.H0.value]


def test_a_scripts_choice_of_the_usual_cosmology_is_sent_and_makes_no_other_stage():
    from astropy import cosmology

    stage = stage_of(lambda: [cosmology.default_cosmology.get().H0.value])
    with cosmology.default_cosmology.set("Planck18"):
        code = pack(stage)[0]
    assert is_alike(code, pack(stage)[0])
    with cosmology.default_cosmology.set("WMAP9"):
        assert np.frombuffer(Instance(code).fire_apart([])[0][1])[0] == cosmology.Planck18.H0.value


@pytest.mark.parametrize("importer", ["own", "other"])
def test_the_usual_cosmology_waits_for_its_module(importer, tmp_path):
    (tmp_path / "package.py").write_text(
        "from astropy.cosmology import default_cosmology as it\nit.set('WMAP9')"
    )
    script = f"""
import sys
from kahn.stages.settings import caller
own, other = caller({{"defaults": {{"astropy.cosmology:default_cosmology": "Planck18"}}}}), caller({{}})
def name():
    import package
    return package.it.get().name
own(list)
assert "astropy" not in sys.modules
{importer}(name)
assert [own(name), other(name), own(name)] == ["Planck18", "WMAP9", "Planck18"]
"""
    subprocess.run([sys.executable, "-c", script], check=True, cwd=tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that the script has chosen it")
def test_a_scripts_choice_of_the_usual_ephemeris_beats_a_packages(monkeypatch):
    from astropy.coordinates import solar_system_ephemeris as ephemeris

    with ephemeris.set("builtin"):
        code = pack(stage_of(lambda: [ephemeris._value == "builtin"]))[0]
    # As a package does when a worker imports it.
    monkeypatch.setattr(ephemeris, "_value", "de432s")
    assert np.frombuffer(Instance(code).fire_apart([])[0][1])[0]


def distance_stage():
    from astropy import coordinates

    stage = stage_of(lambda: [coordinates.Galactocentric().galcen_distance.value])
    return stage, coordinates.galactocentric_frame_defaults


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it stays behind in the script")
def test_a_setting_that_kahn_does_not_know_is_sent_or_refused():
    stage, defaults = distance_stage()
    with defaults.set("pre-v4.0"), contextlib.suppress(kahn.StageError):
        assert tried(stage) == [8.3]


def test_a_trial_has_the_settings_that_a_worker_would():
    stage, defaults = distance_stage()
    with defaults.set("pre-v4.0"):
        code, in_a_trial = pack(stage)[0], tried(stage)
    assert np.frombuffer(Instance(code).fire_apart([])[0][1]).tolist() == in_a_trial


def test_a_state_of_astropys_that_open_sets_is_that_stages_alone():
    stage, defaults = distance_stage()
    usual = Instance(pack(stage)[0])
    type(stage).open = lambda self: defaults.set("pre-v4.0")
    assert tried(stage) == [8.3]
    (own := Instance(pack(stage)[0])).open()
    assert [np.frombuffer(it.fire_apart([])[0][1])[0] for it in (own, usual, own)] == [8.3, 8.122, 8.3]


def test_an_ephemeris_is_opened_once_beside_a_stage_that_has_none(monkeypatch):
    from astropy.coordinates import solar_system
    from astropy.coordinates import solar_system_ephemeris as ephemeris

    def kernel_of(name):
        if name == "builtin":
            return None
        files.append(io.BytesIO())
        return types.SimpleNamespace(daf=types.SimpleNamespace(file=files[-1]))

    files, stage = [], stage_of(lambda: [ephemeris.kernel is not None])
    monkeypatch.setattr(solar_system, "_get_kernel", kernel_of)
    monkeypatch.setattr(ephemeris, "_kernel", None)
    type(stage).open = lambda self: ephemeris.set("de432s")
    own, other = Instance(pack(stage)[0]), Instance(pack(stage_of(lambda: [0]))[0])
    own.open()
    assert [np.frombuffer(it.fire_apart([])[0][1])[0] for it in (own, other, own)] == [1, 0, 1]
    assert [file.closed for file in files] == [False]


@pytest.mark.parametrize("module", [random, np.random])
@pytest.mark.parametrize("seeds", [False, True])
def test_a_start_may_draw_from_a_global_generator_only_if_it_seeds_it(module, seeds):
    class Weigh(kahn.Stage):
        out = kahn.Out(np.float64, shape=1)

        def start(self, state):
            if seeds:
                module.seed(42)
            state.weight, state.scratch = module.random(), np.empty(100)

        def fire(self, state):
            self.out.write(state.weight)

    module.seed(42)
    first = module.random()
    if seeds:
        module.random()
        assert tried(Weigh()) == [first]
    else:
        with pytest.raises(kahn.StageError, match="global random generator"):
            tried(Weigh())


@pytest.mark.parametrize("module", [random, np.random])
@pytest.mark.parametrize("form", [float, np.atleast_1d, lambda drawn: {"weights": [np.full(3, drawn)]}])
def test_a_start_may_not_keep_an_unseeded_draw_on_self(module, form):
    class Weigh(kahn.Stage):
        out = kahn.Out(np.float64, shape=1)

        def start(self, state):
            self.weight = form(module.random())

        def fire(self, state):
            self.out.write(1)

    module.seed(42)
    with pytest.raises(kahn.StageError, match="global random generator"):
        tried(Weigh())


def test_a_draw_with_no_effect_is_not_blamed_for_what_differs_anyway():
    class Weigh(kahn.Stage):
        out = kahn.Out(np.float64, shape=1)

        def start(self, state):
            np.random.random()
            self.weights, self.began = np.ones(1), time.monotonic_ns()

        def fire(self, state):
            self.out.write(self.weights)

    assert tried(Weigh()) == [1]


@pytest.mark.parametrize("seed", range(40))
def test_a_restored_view_adds_up_as_before(seed):
    rng = np.random.default_rng(seed)
    whole = rng.normal(size=(9, 14, 300))
    cuts = [
        slice(None),
        slice(None, None, -1),
        slice(1, None, 3),
        slice(2, 7),
        slice(None, None, -2),
        slice(3, 4),
    ]
    view = whole[tuple(rng.choice(cuts, 3))].transpose(rng.permutation(3))
    view = np.broadcast_to(view, (2, *view.shape)) if seed % 4 == 0 else view

    def sums(it):
        row = it[(0,) * (it.ndim - 1)]
        return [part.tobytes() for part in (it, it.sum(), *map(it.sum, range(it.ndim)), row @ row, it @ row)]

    instance = Instance(pack(stage_of(list))[0])
    instance.state.view = view
    for _ in range(2):
        instance.restore(instance.save())
    assert sums(instance.state.view) == sums(view)


def test_a_restored_view_of_a_dict_follows_it():
    instance = Instance(pack(stage_of(list))[0])
    instance.state.gains = {"a": 1}
    instance.state.values = instance.state.gains.values()
    instance.restore(instance.save())
    instance.state.gains["b"] = 2
    assert list(instance.state.values) == [1, 2]


def test_a_set_of_texts_lines_up_with_what_the_script_made_from_it():
    names = {f"antenna {number}" for number in range(100)}
    order = list(names)
    code = pack(stage_of(lambda: [list(names) == order]))[0]
    worker = "import sys; from kahn.stages.instance import *; sys.stdout.buffer.write(Instance(input()).fire_apart([])[0][1])"
    environment = os.environ | {"PYTHONHASHSEED": "0"}
    written = subprocess.check_output([sys.executable, "-c", worker], input=code.encode(), env=environment)
    assert np.frombuffer(written)[0]


def test_restored_functions_are_themselves_unless_their_variables_have_changed():
    def counter():
        count = 0

        def step():
            nonlocal count
            count += 1
            return count

        return step

    steps = [counter(), counter(), lambda: 7, lambda: 8]
    instance = Instance(pack(stage_of(lambda: [len(steps)]))[0])
    instance.open()
    own = next(it for function in instance.code.functions for it in closure(function) if isinstance(it, list))
    instance.state.steps = own.copy()
    own[0]()
    instance.restore(instance.save())
    assert [it is other for it, other in zip(instance.state.steps, own, strict=True)] == [
        False,
        True,
        True,
        True,
    ]
    assert [step() for step in instance.state.steps] == [2, 1, 7, 8]


def closure(function):
    return [cell.cell_contents for cell in function.__closure__ or ()]


def test_an_object_and_the_state_go_on_sharing_an_array():
    class Scaler:
        def __init__(self):
            self.gains = np.ones(2)

    stage = stage_of(list)
    stage.scaler = Scaler()
    instance = Instance(pack(stage)[0])
    instance.open()
    instance.state.scaler, instance.state.gains = instance.stage.scaler, instance.stage.scaler.gains
    instance.restore(instance.save())
    assert instance.state.scaler.gains is instance.state.gains


@pytest.mark.parametrize("changed_at", range(4))
def test_what_a_state_shares_with_an_object_is_changed_as_in_plain_python(changed_at):
    class Antenna:
        def __init__(self):
            self.gains = np.arange(6.0).reshape(2, 3)
            self.more = {"flags": [1], "seen": {3, 11}, "delays": np.asfortranarray(np.ones((2, 2)))}

    class Array:
        def __init__(self):
            self.first = Antenna()

    class Calibrate(kahn.Stage):
        out = kahn.Out(np.float64, most=64)

        def __init__(self):
            self.array = Array()

        def start(self, state):
            first, state.array, state.firing = self.array.first, self.array, 0
            state.column, state.delays = first.gains[:, 1], first.more["delays"][1]
            state.flags, state.seen = first.more["flags"], first.more["seen"]

        def step(self, state):
            is_itself = state.firing > changed_at or state.array is self.array
            if state.firing >= changed_at:
                state.column += 1
                state.delays *= 2
                state.flags.append(2)
                state.seen.add(state.firing)
            state.firing += 1
            gains, more = state.array.first.gains, state.array.first.more
            return [is_itself, *gains.flat, *more["delays"].flat, *more["flags"], len(more["seen"])]

        def fire(self, state):
            self.out.write(self.step(state))

    code, saved = pack(Calibrate())[0], None
    (plain := Calibrate()).start(state := types.SimpleNamespace())
    for _ in range(5):
        (instance := Instance(code)).open()
        if saved:
            instance.restore(saved)
        assert np.frombuffer(instance.fire_apart([])[0][1]).tolist() == plain.step(state)
        instance.check_saved(saved := instance.save())


def test_a_restored_table_is_looked_up_by_its_index():
    from astropy.table import Table

    instance = Instance(pack(stage_of(list))[0])
    instance.state.table = Table({"key": [3, 1], "gain": [0.5, 2.0]})
    instance.state.table.add_index("key")
    instance.restore(instance.save())
    assert instance.state.table.loc[1]["gain"] == 2


@pytest.mark.parametrize("kind", ["Table", "QTable"])
@pytest.mark.parametrize("is_indexed", [False, True])
def test_a_restored_table_has_its_groups_and_masks_new_columns(kind, is_indexed):
    from astropy import table

    instance = Instance(pack(stage_of(list))[0])
    instance.state.masked = getattr(table, kind)({"key": [3, 1, 3], "gain": [0.5, 2.0, 1.0]}, masked=True)
    instance.state.table = instance.state.masked.group_by("key")
    if is_indexed:
        instance.state.table.add_index("key")
    instance.restore(saved := instance.save())
    instance.check_saved(saved)
    restored = instance.state.table
    assert restored.groups.keys["key"].tolist() == [1, 3]
    assert restored.groups.aggregate(np.sum)["gain"].tolist() == [2, 1.5]
    assert restored["gain"].groups.aggregate(np.sum).tolist() == [2, 1.5]
    instance.state.masked["new"] = [1, 2, 3]
    assert isinstance(instance.state.masked["new"], table.MaskedColumn)


@pytest.mark.parametrize("is_masked", [False, True])
@pytest.mark.parametrize("is_in_table", [False, True])
def test_a_restored_column_has_its_groups_and_a_table_its_attributes(is_masked, is_in_table):
    from astropy.table import Table

    instance = Instance(pack(stage_of(list))[0])
    table = Table({"key": [3, 1, 3], "gain": [0.5, 2.0, 1.0]}, masked=is_masked)
    instance.state.table = grouped = table.group_by("key")
    grouped.night = 7
    assert "gain" in str(grouped)
    instance.state.gains = grouped["gain"] if is_in_table else table["gain"].group_by(table["key"])
    instance.restore(saved := instance.save())
    instance.check_saved(saved)
    assert instance.state.gains.groups.aggregate(np.sum).tolist() == [2, 1.5]
    assert instance.state.table.night == 7


@pytest.mark.parametrize("unit", [1, "m"])
def test_a_slice_of_astropys_masked_array_goes_on_sharing_its_mask(unit):
    from astropy import units
    from astropy.utils.masked import Masked

    instance = Instance(pack(stage_of(list))[0])
    values = np.arange(4.0) if unit == 1 else units.Quantity(np.arange(4.0), unit)
    instance.state.whole = Masked(values, mask=[0, 1, 0, 0])
    instance.state.part = instance.state.whole[1:3]
    instance.restore(instance.save())
    instance.state.whole[2] = np.ma.masked
    assert instance.state.part.mask.tolist() == [True, True]
    assert (instance.state.whole.unmasked == values).all()


@pytest.mark.parametrize("cut", [slice(None), slice(None, None, 2), 2])
def test_astropys_masked_array_has_its_mask_after_a_restore(cut):
    from astropy.utils.masked import Masked

    instance, values = Instance(pack(stage_of(list))[0]), Masked(np.arange(4.0), mask=[0, 0, 1, 0])[cut]
    instance.state.values = values
    instance.restore(instance.save())
    assert np.array_equal(instance.state.values.filled(-1), values.filled(-1))


def test_a_restored_wcs_has_all_its_digits():
    from astropy.wcs import WCS

    instance = Instance(pack(stage_of(list))[0])
    instance.state.sky = WCS(naxis=2)
    instance.state.sky.wcs.crval = [100 / 3, np.pi]
    instance.restore(instance.save())
    assert instance.state.sky.wcs.crval.tolist() == [100 / 3, np.pi]


def a_wcs(form):
    from astropy.io import fits
    from astropy.wcs import WCS, DistortionLookupTable, Sip

    header = {"CTYPE1": "RA---TAN-SIP", "CTYPE2": "DEC--TAN-SIP", "A_ORDER": 2, "B_ORDER": 2, "A_DMAX": 1.5}
    sky = WCS(fits.Header(header | {"CRPIX1": 1, "CRPIX2": 1})) if form == "bounded" else WCS(naxis=2)
    code = {"sin": "SIN", "tpv": "TPV", "sip": "TAN-SIP", "bounded": "TAN-SIP"}.get(form, "TAN")
    sky.wcs.ctype, sky.wcs.cunit = [f"RA---{code}", f"DEC--{code}"], ["arcsec", "arcsec"]
    sky.wcs.crval, sky.wcs.crpix, sky.wcs.cdelt = [1e5 / 3, 1e4 * np.pi], [10 / 3, 10 / 7], [1 / 7, 1 / 9]
    if form == "crota":
        sky.wcs.crota = [0, 10 / 3]
    else:
        setattr(sky.wcs, "cd" if form == "cd" else "pc", [[1 / 3, 1 / 7], [-1 / 9, 1 / 3]])
    if form in ("sin", "tpv"):
        sky.wcs.set_pv([(1, 1, 301 / 300)] * (form == "tpv") + [(2, 1, 701 / 700), (2, 2, 1 / 700)])
    if form == "tpv":
        sky.wcs.set()
    if form == "sip":
        sky.sip = Sip(*np.full((2, 3, 3), -1e-4 / 3), None, None, [10 / 3, 10 / 7])
    if form == "lookup":
        table = np.arange(100, dtype=np.float32).reshape(10, 10) / 7
        sky.cpdis1 = sky.cpdis2 = DistortionLookupTable(
            table, (1 / 3, 1 / 7), (-1e-4 / 3, 0), (100 / 7, 100 / 9)
        )
    return sky


def answers_of(sky):
    """Its units are converted at its first use."""
    first = [*sky.wcs.crval, sky.wcs.has_cd(), sky.wcs.has_crota()]
    places = sky.all_pix2world(np.random.default_rng(1).uniform(1, 90, (14, 2)), 0)
    return [*first, *places.flat, *sky.wcs_world2pix(places, 0).flat]


WCS_FORMS = ["pc", "cd", "crota", "sin", "tpv", "sip", "lookup"]


def check_restored_wcs(form):
    old, new = Instance(code := pack(stage_of(list))[0]), Instance(code)
    old.state.sky = a_wcs(form)
    new.restore(old.save())
    new.restore(new.save())
    assert answers_of(new.state.sky) == answers_of(old.state.sky) == answers_of(a_wcs(form))


@pytest.mark.parametrize("form", WCS_FORMS)
def test_neither_a_save_nor_a_restore_changes_what_a_wcs_answers(form):
    check_restored_wcs(form)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no header says that wcslib takes its slower way"
)
def test_a_restored_wcs_with_a_bound_on_its_distortion_rounds_as_before():
    check_restored_wcs("bounded")


@pytest.mark.parametrize("form", WCS_FORMS)
def test_a_stage_gets_its_scripts_wcs_and_is_the_stage_that_it_was(form, monkeypatch):
    (stage := stage_of(list)).sky = a_wcs(form)
    assert answers_of(Instance(code := pack(stage)[0]).stage.sky) == answers_of(a_wcs(form))
    assert is_alike(packed_without_repairs(stage, monkeypatch), code)
    stage.sky.wcs.crpix += 1
    assert not is_alike(code, pack(stage)[0])


def packed_without_repairs(stage, monkeypatch):
    """As earlier releases did."""
    with monkeypatch.context() as patch:
        for name in ["reduce", "reduce_sent"]:
            patch.setattr(f"kahn.stages.repairs.{name}", lambda _: NotImplemented)
        return pack(stage)[0]


def sent_table():
    from astropy.table import Table

    table = Table({"key": [3, 1, 3], "gain": [0.5, 2.0, 1.0]}, masked=True).group_by("key")
    table.add_index("key")
    table["gain"].harden_mask()
    table.night = 7
    return table


def test_a_stage_gets_its_scripts_table_whole_and_is_the_stage_that_it_was(monkeypatch):
    stage = stage_of(list)
    stage.table, stage.window = sent_table(), np.ma.zeros(3, "f4")
    stage.masked = type(stage.table)(masked=True)
    stage.gains = stage.table["gain"].group_by(np.array([1, 3, 3]))
    sent = Instance(code := pack(stage)[0]).stage
    for gains in sent.table["gain"], sent.gains:
        assert gains.groups.aggregate(np.sum).tolist() == [2, 1.5]
    assert (sent.table.loc[1]["gain"], sent.table.night, sent.masked.masked) == (2, 7, True)
    assert sent.table["gain"].hardmask and sent.window.mean().dtype == np.float32
    assert is_alike(packed_without_repairs(stage, monkeypatch), code)
    stage.table.night = 8
    assert not is_alike(code, pack(stage)[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its own pickle swaps them")
def test_a_stage_gets_the_bytes_of_its_scripts_table():
    from astropy.table import Table

    (stage := stage_of(list)).table = Table({"gain": np.ones(2, ">f8")})
    assert Instance(pack(stage)[0]).stage.table["gain"].tobytes() == stage.table["gain"].tobytes()


def restored(*values):
    """Twice, since a restored state is saved again."""
    old, new = Instance(code := pack(stage_of(list))[0]), Instance(code)
    old.state.values = values
    old.check_saved(saved := old.save())
    new.restore(saved)
    new.restore(new.save())
    return new.state.values


def sent(*values):
    (stage := stage_of(list)).values = values
    return Instance(pack(stage)[0]).stage.values


@pytest.mark.parametrize("carried", [restored, sent])
def test_one_group_keeps_its_key(carried):
    table, column = carried(
        sent_table().groups[1], sent_table()["gain"].group_by(np.array([1, 3, 3])).groups[1]
    )
    assert table.groups.keys["key"] == column.groups.keys == 3


@pytest.mark.parametrize("carried", [restored, sent])
def test_memory_that_is_its_own_base_is_saved_and_shared(carried):
    class Block:
        base = property(lambda self: self)

    (block := Block()).values = np.zeros(3)
    block.__array_interface__ = block.values.__array_interface__
    whole, part = carried(first := np.asarray(block), first[1:])
    whole += 1
    assert part.tolist() == [1, 1]


@pytest.mark.parametrize("carried", [restored, sent])
@pytest.mark.parametrize("axes", [2, 3])
@pytest.mark.parametrize("others", [["CROTA"], ["CD"], ["CROTA", "CD"]])
def test_an_identity_goes_on_overriding_the_other_matrices_of_a_wcs(others, axes, carried):
    from astropy.io import fits
    from astropy.wcs import WCS

    header = {"WCSAXES": axes, "CTYPE1": "RA---SIN", "CTYPE2": "DEC--SIN", "PC1_1": 1.0, "PC2_2": 1.0}
    header |= {"CROTA2": 20.0} if "CROTA" in others else {}
    header |= {"CD1_1": 0.3, "CD1_2": 0.1, "CD2_2": 0.2} if "CD" in others else {}
    sky, pixel = WCS(fits.Header(header)), [[5.0] * axes]
    assert carried(sky)[0].wcs_pix2world(pixel, 0).tolist() == sky.wcs_pix2world(pixel, 0).tolist()


def test_a_table_with_a_file_or_code_for_an_attribute_is_the_stage_that_it_was(monkeypatch):
    class Note:
        pass

    (stage := stage_of(list)).table = table = sent_table()
    table.file, table.scale, table.notes, table.loop = sys.stdin, lambda: 2, {"first": [Note()]}, []
    table.loop.append(table.loop)
    table.bands = {"low": (np.float32(1), np.arange(2))}
    assert Instance(code := pack(stage)[0]).stage.table.bands["low"][1].tolist() == [0, 1]
    assert is_alike(packed_without_repairs(stage, monkeypatch), code)


@pytest.mark.xfail(strict=True, raises=AttributeError, reason="it would make earlier jobs other networks")
def test_a_stage_gets_a_function_that_is_an_attribute_of_its_table():
    (table := sent_table()).scale = lambda: 2
    assert sent(table)[0].scale() == 2


def test_masked_arrays_that_come_of_a_mapped_file_are_saved(tmp_path):
    np.save(tmp_path / "gains.npy", [1.0, 0.0, 2.0])
    gains = np.ma.masked_equal(np.load(tmp_path / "gains.npy", mmap_mode="r"), 0, copy=False)
    arrays = gains, gains * 2, gains.copy(), gains[1:]
    assert [(it + 1).tolist() for it in restored(*arrays)] == [(it + 1).tolist() for it in arrays]


def subclassed(kind, values):
    from astropy import table, units
    from astropy.utils.masked import Masked

    return {
        "masked": lambda: np.ma.array(values),
        "hard": lambda: np.ma.array(values, mask=values < 0.1, hard_mask=True, fill_value=7),
        "quantity": lambda: units.Quantity(values, "m", copy=False),
        "astropy's masked": lambda: Masked(values, mask=values < 0.1),
        "column": lambda: table.Column(values, "gain", unit="m", copy=False),
        "masked column": lambda: table.MaskedColumn(values, "gain", mask=values < 0.1, copy=False),
    }[kind]()


@pytest.mark.parametrize(
    "kind", ["masked", "hard", "quantity", "astropy's masked", "column", "masked column"]
)
@pytest.mark.parametrize("dtype", ["<f4", ">f4"])
@pytest.mark.parametrize("axes", [(0, 1, 2), (1, 0, 2)])
def test_a_restored_subclass_of_array_has_its_bytes_its_layout_and_its_mask(kind, dtype, axes):
    def facts(it):
        values = [np.asarray(part).tobytes() for part in (it, it.mean(), it.sum(0), np.ma.getmask(it))]
        return (
            type(it),
            it.dtype,
            it.strides,
            values,
            getattr(it, "hardmask", None),
            getattr(it, "unit", None),
        )

    array = subclassed(kind, np.random.default_rng(1).random((9, 14, 30)).astype(dtype).transpose(axes))
    assert facts(*restored(array)) == facts(array)


def test_a_masked_copy_of_a_column_and_a_time_series_of_swapped_bytes_are_saved():
    from astropy.time import Time
    from astropy.timeseries import TimeSeries

    table = TimeSeries(time=Time([60000, 60001], format="mjd"), data={"gain": np.ones(2, ">f8")})
    series, masked = restored(table, np.ma.array(table["gain"], mask=[0, 1], copy=True))
    assert (series["gain"].dtype, masked.tolist()) == (">f8", [1, None])


@pytest.mark.parametrize("carried", [restored, sent])
def test_a_slice_of_times_follows_the_whole(carried):
    from astropy.time import Time

    whole, part = carried(times := Time(np.full(4, 60000.0), format="mjd", scale="tai"), times[2:])
    assert part.mjd.tolist() == [60000, 60000]
    whole[3] = Time(60001, format="mjd", scale="tai")
    assert part.mjd.tolist() == [60000, 60001]


@pytest.mark.parametrize("carried", [restored, sent])
@pytest.mark.parametrize(
    "cut", [lambda it: it["hits"], lambda it: it[1:], lambda it: it.set_index("hits").index]
)
def test_pandas_goes_on_copying_at_a_write(carried, cut):
    import pandas as pd

    frame, part = carried(first := pd.DataFrame({"hits": np.zeros(3)}), cut(first))
    frame.loc[1, "hits"] = 5
    assert not part.to_numpy().any()
    if not isinstance(part, pd.Index):
        frame, part = carried(first, cut(first))
        part.iloc[0] = 5
        assert not frame.to_numpy().any()


def check_frame_over_an_array(cut, is_kept):
    import pandas as pd

    frame = pd.DataFrame(counts := np.zeros((3, 2)), columns=["hits", "misses"], copy=False)
    part = cut(frame)
    counts, frame, parts = restored(counts, frame, [part] if is_kept else [])
    parts.clear()
    frame.loc[1, "hits"] = 5
    # A part that the state has no way to drop makes the frame copy.
    assert counts.sum() == (5 if is_kept else 0)


@pytest.mark.parametrize("is_kept", [False, True])
@pytest.mark.parametrize("cut", [lambda it: it["hits"], lambda it: it[1:], lambda it: [it[:], it["misses"]]])
def test_a_frame_writes_to_its_array_once_its_parts_are_gone(cut, is_kept):
    check_frame_over_an_array(cut, is_kept)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an index is restored as a sharer for good")
def test_a_frame_writes_to_its_array_once_an_index_of_its_column_is_gone():
    check_frame_over_an_array(lambda it: it.set_index("hits").index, True)


def test_views_of_bytes_are_still_keys():
    whole = memoryview(bytes(range(16)))
    views = [whole[:4], whole[::2], whole[:0], whole.cast("c"), whole.cast("B", (2, 8))]
    keys, numbers = restored(dict.fromkeys(views), whole.cast("q"))
    assert list(keys) == views and all(it in keys for it in views) and numbers == whole.cast("q")


def test_views_are_saved_without_a_buffer_that_nothing_else_leads_to():
    whole = memoryview(bytearray(range(256)) * 4096)
    views = [whole[at : at + 8].cast("q") for at in range(0, 160, 8)] + [whole[200:204].toreadonly()]
    (instance := Instance(pack(stage_of(list))[0])).state.views = views
    assert len(instance.save()) < 4096
    assert [(it, it.format, it.readonly) for it in restored(*views)] == [
        (it, it.format, it.readonly) for it in views
    ]


@pytest.mark.parametrize("other", [lambda it: memoryview(it)[2:], lambda it: np.frombuffer(it, "u1")[2:]])
def test_a_memoryview_follows_another_view_of_its_buffer(other):
    view, second = restored(memoryview(whole := bytearray(8))[:4], other(whole))
    second[0] = 7
    assert view.tolist() == [0, 0, 7, 0]


def test_a_memoryview_follows_the_buffer_of_a_constant():
    class Ring:
        def __init__(self):
            self.buffer = bytearray(8)

    (stage := stage_of(list)).ring = Ring()
    old, new = Instance(code := pack(stage)[0]), Instance(code)
    for instance in old, new:
        instance.fire_apart([])
    old.state.ring, old.state.view = old.stage.ring, memoryview(old.stage.ring.buffer)[2:4]
    new.restore(old.save())
    new.state.view[0] = 7
    assert new.state.ring.buffer[2] == 7


@pytest.mark.parametrize("code", ["B", "c", "q", "d"])
@pytest.mark.parametrize("is_locked", [False, True])
def test_a_memoryview_follows_its_buffer_and_a_proxy_its_dict(code, is_locked):
    view = memoryview(whole := bytearray(24))[8:].cast(code)
    views = view.toreadonly() if is_locked else view, types.MappingProxyType(gains := {})
    whole, gains, view, proxy = restored(whole, gains, *views)
    whole[8:], gains["a"] = bytes(range(16)), 1
    assert (view.tobytes(), view.format, view.readonly) == (bytes(range(16)), code, is_locked)
    assert proxy == {"a": 1}


def test_a_record_array_is_numpys_own():
    script = (
        "import kahn, numpy as np\n"
        "class Rows(kahn.Stage):\n"
        "    out, rows = kahn.Out(np.float64, shape=1), np.ones(2, 'f8,i2').view(np.recarray)\n"
        "    def fire(self, state): self.out.write(self.rows[1].f0)\n"
        "print(kahn.Trial(Rows(), most_firings=1).run()['out'][0][0])"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "1.0\n"


@pytest.mark.parametrize("version", ["", "iau2012"])
def test_a_scripts_choice_of_astropys_constants_travels(version, tmp_path):
    (tmp_path / "script.py").write_text(f"""
import astropy, kahn
{version!r} and astropy.astronomical_constants.set({version!r})
import astropy.constants

class Sun(kahn.Stage):
    mass = kahn.Out(float, 1)

    def fire(self, state):
        self.mass.write(astropy.constants.M_sun.value)

assert ("KAHN_ASTROPY_CONSTANTS" in kahn.process_of(Sun())["program"]["settings"]) == bool({version!r})
assert kahn.Trial(Sun(), most_firings=1).run()["mass"][0][0] == astropy.constants.M_sun.value
""")
    subprocess.run([sys.executable, tmp_path / "script.py"], check=True)
