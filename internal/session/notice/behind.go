package notice

import "github.com/hitless/hitless/internal/format/lite"

// TellBehind tells a publisher that a link is too slow for some of its viewers.
func (p *Publisher) TellBehind(link string) {
	p.notices.Tell(&lite.Notice{Kind: lite.NoticeBehind, Text: link})
}
