# The baseline

The tag `baseline` is commit 410d6b3c36917009401678a870bfdec741e9099d. It is the first at which the tests show a mesh of relay
processes losing no group when a source, an ingress, a transit relay or the viewer's own relay is killed, with the
project's clients, with @moq/net, and with two ffmpeg encoders. Later versions are measured against it:

    git worktree add ../baseline baseline && (cd ../baseline && go build -o hitless ./cmd/hitless)
    hitless drill SCENARIO --binary ../baseline/hitless
