# CI checks no advisories

**Status:** partly fixed.

A review of the known issues found that nothing checked the Python and TypeScript clients' dependencies, or the library that the console embeds. `.ci/audit --online` now runs `pip-audit` and `npm audit` on them.

CI reaches only a cache of packages. That answered `npm audit` with 405, and PyPI's `safety-db` dates from 2021. A copy of the advisories in the repository would be as old as its last commit, and give false comfort. So the new steps have never run against the real databases, and no test can show this.
