"""Checks the journal's statuses, every relative link and anchor in Markdown, and the pages that code names."""

import argparse
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.tree import SyntaxTreeNode

ROOT = Path(__file__).resolve().parent.parent
JOURNAL = ROOT / "journal"
MARKER = "<!-- `check/docs --write` generates the rest of this page. -->"
DECISION_STATUSES = ("current", "partly replaced", "replaced")
BUG_STATUSES = ("open", "partly fixed", "stated limit", "fixed")
PAGE_NAMED_IN_CODE = re.compile(r"\b(?:journal|docs)/[\w/-]+\.md(?:#[\w-]+)?")
LINK = re.compile(r"\[([^]]*)\]\([^)]*\)")


def field(page: Path, name: str) -> str:
    """Returns the rest of the paragraph that begins with `**name:**`, or an empty string."""
    found = re.search(rf"^\*\*{name}:\*\* (.+(?:\n(?!\*\*).+)*)", page.read_text(), re.MULTILINE)
    return found[1].replace("\n", " ") if found else ""


def status(page: Path, allowed: tuple[str, ...]) -> str | None:
    return next((word for word in allowed if field(page, "Status").lower().startswith(word)), None)


def pages(folder: Path, pattern: str = "*.md") -> list[Path]:
    """Lists a folder's pages without its index, with numbers in numerical order."""
    found = (page for page in folder.glob(pattern) if page.name != "README.md")
    return sorted(found, key=lambda page: re.sub(r"\d+", lambda number: number[0].zfill(8), str(page)))


def link_to(page: Path, folder: Path) -> str:
    title = LINK.sub(r"\1", page.read_text().partition("\n")[0].removeprefix("# "))
    return f"[{title}]({page.relative_to(folder)})"


def decision_index(folder: Path) -> Iterator[str]:
    for group in DECISION_STATUSES:
        yield f"\n## {group.capitalize()}\n\n| Decision | What was chosen |\n|---|---|"
        for page in pages(folder):
            if status(page, DECISION_STATUSES) == group:
                successor = "" if group == "current" else f" It was {field(page, 'Status')}"
                yield f"| {link_to(page, folder)} | {field(page, 'Summary')}{successor} |"


def bug_index(folder: Path) -> Iterator[str]:
    bugs = pages(folder, "*/*.md")
    groups = {"Not fixed": [page for page in bugs if status(page, BUG_STATUSES) != "fixed"]}
    for page in bugs:
        groups.setdefault(page.parent.name.replace("-", " ").capitalize(), []).append(page)
    for heading, group in groups.items():
        yield f"\n## {heading}\n\n| Bug | Status |\n|---|---|"
        yield from (f"| {link_to(page, folder)} | {status(page, BUG_STATUSES)} |" for page in group)


def plain_index(folder: Path) -> Iterator[str]:
    yield ""
    for page in pages(folder):
        yield f"- {link_to(page, folder)}. {field(page, 'Summary')}".rstrip()


INDEXES: dict[Path, Callable[[Path], Iterator[str]]] = {
    JOURNAL / "decisions/README.md": decision_index,
    JOURNAL / "measurements/README.md": plain_index,
    JOURNAL / "reviews/README.md": plain_index,
    JOURNAL / "reviews/changed-tests/README.md": plain_index,
    JOURNAL / "bugs/README.md": bug_index,
}


def current_text(page: Path) -> str:
    """Returns a page's text. For an index, that is its introduction and a freshly generated list."""
    if page not in INDEXES:
        return page.read_text()
    introduction = page.read_text().partition(MARKER)[0].rstrip()
    return "\n".join([introduction, "", MARKER, *INDEXES[page](page.parent), ""])


def journal_problems() -> Iterator[tuple[Path, str]]:
    for page in pages(JOURNAL, "**/*.md"):
        is_bug = page.parent.parent == JOURNAL / "bugs"
        if not (is_bug or page.with_name("README.md") in INDEXES or page == JOURNAL / "bugs/early.md"):
            yield page, "no index lists the pages of this folder"
        if not page.read_text().startswith("# "):
            yield page, "the first line must be a title"
        if is_bug and not status(page, BUG_STATUSES):
            yield page, f"needs a **Status:** of {' or '.join(BUG_STATUSES)}"
        if page.parent.name in ("decisions", "measurements") and not field(page, "Summary"):
            yield page, "needs a **Summary:**"
    for page in pages(JOURNAL / "decisions"):
        word = status(page, DECISION_STATUSES)
        if not word or (word != "current" and not LINK.search(field(page, "Status"))):
            yield page, "needs a **Status:** of current, or of replaced or partly replaced with a link"


@cache
def nodes(page: Path) -> list[SyntaxTreeNode]:
    return list(SyntaxTreeNode(MarkdownIt().enable("table").parse(current_text(page))).walk())


@cache
def anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub gives to a page's headings."""
    slugs: Counter[str] = Counter()
    for heading in (node for node in nodes(page) if node.type == "heading"):
        text = "".join(part.content for part in heading.walk() if part.type in ("text", "code_inline"))
        slugs[re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-")] += 1
    return {f"{slug}-{repeat}" if repeat else slug for slug, count in slugs.items() for repeat in range(count)}


def is_broken(link: str, folder: Path) -> bool:
    url = urlsplit(link)
    if url.scheme:
        return False
    target = (folder / unquote(url.path)).resolve()
    if not target.exists():
        return True
    return bool(url.fragment) and target.suffix == ".md" and unquote(url.fragment) not in anchors(target)


def link_problems() -> Iterator[tuple[Path, str]]:
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    for name in subprocess.check_output(listing, cwd=ROOT, text=True).split("\0"):
        file = ROOT / name
        # A patch names the pages of the commit to which it applies.
        if not file.is_file() or file.suffix == ".patch":
            continue
        if file.suffix == ".md":
            found = (str(node.attrs[key]) for node in nodes(file)[1:] for key in ("href", "src") if key in node.attrs)
            folder, links = file.parent, [file.name + link if link.startswith("#") else link for link in found]
        else:
            folder, links = ROOT, PAGE_NAMED_IN_CODE.findall(file.read_text(errors="replace"))
        yield from ((file, f"broken link to {link}") for link in links if is_broken(link, folder))


def main() -> int:
    parser = argparse.ArgumentParser(prog="check/docs", description=__doc__)
    parser.add_argument("--write", action="store_true", help="generate the journal's indexes first")
    parser.add_argument("--strict", action="store_true", help="also fail if an index is out of date")
    options = parser.parse_args()

    if options.write:
        for index in INDEXES:
            index.write_text(current_text(index))
    problems = [*journal_problems(), *link_problems()]
    if options.strict:
        stale = (index for index in INDEXES if index.read_text() != current_text(index))
        problems += [(index, "out of date: run check/docs --write") for index in stale]
    for file, problem in problems:
        print(f"{file.relative_to(ROOT)}: {problem}", file=sys.stderr)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
