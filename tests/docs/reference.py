"""Renews the generated parts of the manual from the binary's own help and schemas.

Usage: python tests/docs/reference.py

The binary is $KAHN, or else target/release/kahn. To reword an entry, change its doc comment in the Rust source.
"""

import json
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from subprocess import check_output

REPOSITORY = Path(__file__).resolve().parents[2]
KAHN = os.environ.get("KAHN", str(REPOSITORY / "target/release/kahn"))
PAGES = [REPOSITORY / "docs/commands.md", REPOSITORY / "docs/kinds.md"]

GENERATED = re.compile(r"(<!-- generated: ([^>]*) -->\n).*?(<!-- end -->)", re.DOTALL)
FLAG = re.compile(r" +(?:-\w, )?(--\S+(?: <\S+>)?) {2,}(.+)")
PARAMETER = re.compile(r"^  (\w+): (.+)\n {6}(.+)", re.MULTILINE)


def kahn(*words: str) -> str:
    # Help shows the values of the variables that it names.
    environment = {name: value for name, value in os.environ.items() if not name.startswith("KAHN_")}
    return check_output([KAHN, *words], env=environment | {"NO_COLOR": "1"}, encoding="utf-8")


def listed(names: Iterable[str]) -> str:
    return ", ".join(f"`{name}`" for name in names)


def flags(help_text: str) -> Iterator[tuple[str, str]]:
    """Each flag and its meaning, but for those that nearly all commands have."""
    for line in help_text.splitlines():
        if line.lstrip().startswith("-"):
            found = FLAG.fullmatch(line)
            if not found:
                raise ValueError(f"cannot read this line of help: {line}")
            if found[1].split()[0] not in ("--help", "--store"):
                yield re.sub("[<>]", "", found[1]), re.sub(r"\[env: (\w+)=\]", r"[or set `\1`]", found[2])


def commands() -> Iterator[str]:
    """A flag that several commands share is explained under the first."""
    first_with: dict[tuple[str, str], str] = {}
    table = kahn("--help").split("Commands:\n")[1].split("\n\n")[0]
    for name, about in (line.split(maxsplit=1) for line in table.splitlines()):
        if name == "help":
            continue
        help_text = kahn(name, "-h")
        usage = re.findall(rf"^Usage: \S+ ({name}.*)", help_text, re.MULTILINE)[0]
        usage = re.sub(r" \[OPTIONS\]|[<>]", "", usage)
        own: list[str] = []
        shared: dict[str, list[str]] = {}
        for flag, meaning in flags(help_text):
            first = first_with.setdefault((flag, meaning), name)
            if first == name:
                own.append(f"- `{flag}`: {meaning}")
            else:
                shared.setdefault(first, []).append(flag.split()[0])
        own += [f"- {listed(names)}: as for `{first}`" for first, names in shared.items()]
        yield f"### kahn {name}"
        yield f"{about}." if usage == name else f"`{usage}`: {about}."
        if own:
            yield "\n".join(own)


def kind(name: str) -> Iterator[str]:
    description = kahn("kinds", name)
    about = description.splitlines()[1].strip()
    # A row of like ports is shown as "1... `in0`...", and `u8` is any type.
    ports = [
        f"{side.title()}: " + re.sub(r"\d+(\.\.\.)? (?=`)| \(u8\)", "", row) + "."
        for side, row in re.findall(r"^  (inputs|outputs): (.+)", description, re.MULTILINE)
    ]
    yield f"### {name}"
    yield " ".join([about, *ports]).replace("...", "…")
    rows = [
        f"- `{key}`, {form}: {meaning}"
        for key, form, meaning in PARAMETER.findall(description)
        if "filled in" not in meaning
    ]
    if rows:
        yield "\n".join(rows)


def keys() -> Iterator[str]:
    top = json.loads(kahn("schema"))["properties"]
    for prefix, table in ("", top), ("channels[].", top["channels"]["items"]["properties"]):
        for key, schema in table.items():
            yield f"- `{prefix}{key}`: " + " ".join(schema["description"].split())


def paragraphs(request: str, page: str) -> Iterable[str]:
    match request.split():
        case ["commands"]:
            return commands()
        case ["keys"]:
            return ["\n".join(keys())]
        case ["kinds", *names]:
            return [paragraph for name in names for paragraph in kind(name)]
        case ["other", "kinds"]:
            described = " ".join(re.findall("<!-- generated: kinds ([^>]*) -->", page)).split()
            names = [line.split()[0] for line in kahn("kinds").splitlines()]
            return [listed(name for name in names if name not in described) + "."]
    raise ValueError(f"cannot generate `{request}`")


def renewed(page: str) -> str:
    return GENERATED.sub(lambda old: old[1] + "\n\n".join([*paragraphs(old[2], page), old[3]]), page)


if __name__ == "__main__":
    for path in PAGES:
        path.write_text(renewed(path.read_text("utf-8")), "utf-8")
