# A relay that starts during another's removal ignores that one's takes

**Found by** an independent test of the relay's guards and the operator's tools.

**How it shows.** Take `backup` at relay `x`, which all four relays confirm. Stop `x` and remove it from the mesh file. Start `e` with the new file and no file of takes, and give its neighbours the new file 2 s later. A minute on, `e` still plays `main` and its status shows no take and no problem. The runbook says that files may be copied in any order, and that a relay learns every take from its peers. It passes if the neighbours get the file first.

**Cause.** `e` shuns the take, and its peers don't vouch for it while they list `x`. `Table.Admit` does not vouch for the takes of a relay that it begins to shun.

**Fix.** It now vouches for them as it begins to.

**Cost.** One item for each such take and link, once.

**Test.** `TestARemovedRelaysTakeIsLearntWhicheverFileChangesFirst`, in `internal/core/route`.
