package world

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/world/network"
)

// logs are files by name. They stay in memory until the run is over.
type logs map[string]*bytes.Buffer

func (l logs) of(name string) *bytes.Buffer {
	if l[name] == nil {
		l[name] = new(bytes.Buffer)
	}
	return l[name]
}

func (l logs) save(dir string) error {
	err := os.MkdirAll(dir, 0o755)
	for name, text := range l {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), text.Bytes(), 0o644))
	}
	return err
}

// chart notes what each relay's machine does in each second.
func (m *machines) chart(ctx context.Context, clock plan.Clock) {
	out, spent := m.logs.of("machines.tsv"), make([]time.Duration, len(m.relays))
	fmt.Fprintln(out, "second\trelay\taddress\tcores\tfiles\tout\tdropped\tin\tdropped\tbacklog")
	for t := time.Second; clock.Wait(ctx, t); t += time.Second {
		for i, s := range m.relays {
			sent, got, backlog := &s.Out.Traffic, &s.In.Traffic, time.Duration(0)
			if t := s.Host.Tunnel; t != nil {
				sent, got, backlog = &t.Out.Traffic, &t.In.Traffic, t.In.Waiting
			}
			fmt.Fprintf(out, "%.0f\t%s\t%v\t%.2f\t%d\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\n", t.Seconds()-1, m.plan.Relays[i].Name, s.Addr,
				(s.spent - spent[i]).Seconds(), s.Host.Files(), sent.Passed, sent.Dropped, got.Passed, got.Dropped, backlog.Seconds())
			spent[i], *sent, *got = s.spent, network.Traffic{}, network.Traffic{}
		}
	}
}
