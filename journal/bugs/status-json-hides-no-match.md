# `hitless status MATCH --json` exits with 0 when nothing matches

**Found by** an independent test of the operator's tools.

**How it showed.** A script that asked about a misspelt channel got an empty list and exit code 0, which reads as no risk.

**Cause.** The command printed JSON and returned before its check.

**Fix.** It still prints the report, and then fails.

**Test.** `TestStatusOfANameThatMatchesNothingDoesNotReadAsNoRisk` in `internal/cli`.
