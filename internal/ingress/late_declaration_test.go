package ingress_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/media"
)

func TestADeclarationThatComesAfterTheFirstGroupsIsTakenUp(t *testing.T) {
	b := newBench(t)
	for seq := range media.Seq(4) {
		b.send(seq, time.Duration(seq)*2*time.Second, 20, 100*time.Millisecond)
		if seq == 1 {
			b.source.Declare("video", media.Declaration{Period: 2 * time.Second, Whole: true})
		}
		b.source.End(b.now, "video", seq)
	}
	if r := b.hold.Report(); r.Basis != media.Declared || b.now.Sub(r.Born) > 2200*time.Millisecond {
		t.Errorf("at %v the report is %+v", b.now, r)
	}
}
