package splice

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

var dbg = os.Getenv("DBG") != ""
var dbgLast = map[*Splicer]string{}
var dbgFile *os.File
var dbgMu sync.Mutex

func (s *Splicer) debug(now time.Time) {
	if !dbg || s.isState || s.active == nil {
		return
	}
	dbgMu.Lock()
	defer dbgMu.Unlock()
	if dbgFile == nil {
		dbgFile, _ = os.Create(fmt.Sprint("dbg.", s.active.route.Hops[0]))
	}
	var b strings.Builder
	fmt.Fprintf(&b, "n=%d %s c%d", s.output.next%100, s.trouble(now, s.active), s.condition.now)
	for _, c := range s.candidates {
		f := ""
		if c == s.active {
			f += "A"
		}
		if c.hedged() {
			f += "H"
		}
		if c == s.failback.successor {
			f += "T"
		}
		if c.report.Doubt {
			f += "?"
		}
		if c.sound() {
			f += "s"
		}
		if s.tardy(now, c) {
			f += "t"
		}
		if g := c.hold.Copy(s.output.next); g != nil && c.want.Carry {
			f += fmt.Sprint("~", len(g.Frames)/20)
		}
		fmt.Fprintf(&b, " | %s%s %d%s", c.route.Source, strings.ReplaceAll(strings.Join(c.route.Hops[1:len(c.route.Hops)-1], ">"), "-", ""), c.report.State, f)
	}
	if t := b.String(); t != dbgLast[s] {
		dbgLast[s] = t
		fmt.Fprintf(dbgFile, "%s %.2f %s\n", s.path, now.Sub(s.host.Started).Seconds(), t)
	}
}
