# A restore brings a retired signing key back

**Found by** an independent test of recent fixes and untried encoders.

**How it shows.** After the last backup, retire a signing key, and copy only `token-keys.json` to every relay, as `hitless certs --new-token-key` says. Its tokens get 401. Restore by the runbook while one relay is down, naming a relay that had every change. The command exits with 0, and does not mention the key. Once the credentials are copied, that relay accepts its tokens again. The key that replaced it leaves the mesh's file, too. It passes if whole directories were copied, or if every relay is running.

**Cause.** The named relay's `copied.json` still lists the key, and the missing relay's directory comes from the backup. `copies.shared` keeps a listed key that any directory has, though the named relay's bundle lacks it.

**Fix.** Those files look just as they would if the named relay had been given a key of its own in place of the mesh's. So the restore now stops, and says what to do in either case. `hitless certs` also says to copy whole directories.

**Cost.** One step by hand in that restore. A key that was only deleted, and copied in that way, still looks like one relay's own deletion while another directory has it.

**Test.** `TestTheRunbooksRestoreRevivesNoKeyThatOnlyTheBackupHas`, in `test/e2e`.
