package notice

import "github.com/hitless/hitless/internal/format/lite"

// TellBehind tells a publisher that a link is too slow for some of its viewers, or for all.
func (p *Publisher) TellBehind(link string, all bool) {
	n := lite.Notice{Kind: lite.NoticeBehind, Text: link}
	if all {
		n.Frames = 1
	}
	p.notices.Tell(&n)
}
