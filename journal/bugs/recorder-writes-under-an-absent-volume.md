# A recorder writes under an absent volume

**Found by** an independent test of the recorder.

**How it showed.** While its volume was unmounted, it saved and listed groups on the disk beneath. They vanished when the volume came back.

**Cause.** Each write made any missing folder, the root included.

**Fix.** A store has a random id. A folder reads it before and after each call, and a bucket once a second. Without it every call fails, so groups wait and viewers get 503. That also keeps a gateway's bare 404 from passing for a missing group.

**Tests.** `TestAVolumeThatIsAbsentOrAnotherIsAnOutage`, `TestAGatewayWithNoRouteIsAnOutageAndTheServersClockIsFollowed`, in `internal/clients/record`.

**Cost, and what is left.** Two small reads a call, or one request a second. A recorder must be restarted after its store was emptied or restored. Exiting by itself was rejected, since it would then adopt whatever lies beneath.

**A volume that is mounted late** looked the same, so a recorder that had started beneath it saved nothing more. The system's list of mounts tells the two apart: if there is one more above the store, and the store there has an id, the recorder opens that anew. The packaged service also waits for network volumes. See `TestARecorderThatStartsBeforeItsVolumeIsMountedSavesThere`. What it saved beneath stays hidden there. An empty volume still needs a restart, since it may be one that was mounted by mistake.
