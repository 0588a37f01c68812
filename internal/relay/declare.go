package relay

import (
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/media"
)

func (in *ingest) Declare(track string, d media.Declaration) {
	in.do(func(*core.Node, time.Time) { in.source.Declare(track, d) })
}

func (in *ingest) Born(track string, seq media.Seq, born time.Time) {
	in.do(func(*core.Node, time.Time) { in.source.Born(track, seq, born) })
}
