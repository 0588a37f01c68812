# One file, and how it is reloaded

## Walking the YAML tree

The check has to name the line and key of every mistake. Decoding into structs gives lines for unknown keys and wrong types, but not for a
bad address or a link to a relay that isn't there, which are the mistakes that people make. So the parser walks the node tree. One table
of settings drives the file, the flags and the variables, with one name and one validator each, and a test ties that table to the manual.

31 variants of a sample file, as editors and people change them (line ends, byte order marks, tabs, pasted fences, emptied values), gave the same
mesh or an error. Two forms would have been misread, and are refused by name: `public: true`, which would have opened a prefix called
"true", and `public: a, b`, which is one string in YAML. A rate needs its unit, because `10G` could mean bytes.

For a tab, a no-break space, a pasted fence or Latin-1, the error was the scanner's "found character that cannot start any token", or an unknown key that looked
right. A file that is rejected is now searched for those four, and its line named. `public: news sport`, a list whose dashes lack their space, and curly
quotes are all one valid name. A channel may really be called `BBC One`, and a relay must start with a file that it started with before, so they get a warning.

## Polling contents, not file events

File events miss a Kubernetes volume's swapped symbolic link unless the directory is watched too, and miss network file systems altogether.
They also fire in the middle of a write, and a mesh file cut off halfway is often valid YAML with fewer links. The relay hashes its five to seven
small files once a second, and reloads when two looks in a row agree. That also waits for a certificate's key to follow it. The price
is one to two seconds; SIGHUP skips the wait. A copy that stalls for longer than a second can still be read half done, so tools that rename
into place, as rsync does, are safer than scp.

A reload is all or nothing. Applying the good half of a bad edit leaves a relay in a state that no file describes.

## No channel in a label

The alarm that matters most is "this channel has no standby". A series for each channel is 48,000 series at 60 relays and 800 channels,
5 million at 500 and 10,000, and sources choose the names. So the metrics count channels, and `hitless status` names them, most urgent first.

A relay watches standbys only for channels that have viewers there. Counting only those would hide a dead standby until the audience arrived,
so a channel that nobody watches counts as having no standby when the route table holds one source for it. A standby that is connected but stalled,
on a channel that nobody watches anywhere, still goes unnoticed.

The alert for missed groups first included groups dropped as stale. A rolling restart of 12 relays, in which none of 1,200 viewers skipped a group,
raised that counter by up to 8 at a relay, so the alert would have fired on every upgrade. It now counts only skips.

## The log must not be able to stop a relay

A link logs that it is up before it tells the core. With standard error on a full pipe no link came up, and with a closed one the relay died of
SIGPIPE at its next line. Ctrl-C on `hitless relay 2>&1 | tee log` ends `tee` first, so that line was "draining". Moving each call out of the way
would last until the next one is added, so the log has one bounded queue, and counts what it drops. The price is that a crash can lose the last lines.

## The details at 85d7d45d

The manual gives only the outline of these.

**Checking and reloading**

A relay rereads the file and its credentials within two seconds of a change, or on SIGHUP. If anything is wrong, it keeps its current settings, logs why, and sets `hitless_reload_failed`. It never gives up a valid certificate for one that has expired, and it takes one that starts later when that time comes.

**Pools**

A pool's relay only serves viewers. It refuses sources and takes, and no other relay's path leads through it. Nobody misses it when it goes, so it raises no alarm and never holds back `ended`. Let Prometheus discover such relays, or `HitlessRelayDown` will fire for them.
To shut one out, list it under `revoked-relays` in `defaults`. Do that too when you remove a named relay that a pool matches. Upgrade every relay before you add a pool.
