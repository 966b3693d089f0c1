# The units could not start on systemd 247 to 250

Found by an independent tester (a model).

**How it showed.** `systemd-analyze verify` of 247 refused them.

**Cause.** The specifier `%d` came in 251.

**Fix.** They use `${CREDENTIALS_DIRECTORY}`, which came with credentials in 247.

**Test.** `tests/bugs/operator/units_refused_by_documented_systemd.py`. No such systemd was booted.
