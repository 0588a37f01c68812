# Nineteen tests of sessions failed together

**Found by** CI, under the race detector.

**Cause.** A test set a flag of its rig after the rig's server had started. Only a socket ordered that before the server's read, which the detector can't see. It then fails every test that is running.

**Fix.** The flag is atomic. It had failed 19 times in about 75 runs of the quick tests on a busy machine.

**Cost.** None. The product had no part in it.
