package notice

import "github.com/hitless/hitless/internal/format/lite"

// TellTake gives a publisher its channel's take to keep.
func (p *Publisher) TellTake(path, sealed string) {
	p.notices.Tell(&lite.Notice{Kind: lite.NoticeTake, Path: path, Text: sealed})
}
