// Command blank counts the right and wrong switches that pairs of real encodes would cause. It takes a folder that encode.sh has made.
//
// Two encodes of one scene must cause none. A scene named fault-* must cause one beside a scene named plain-* in the same codec.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/clients/content"
	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

const period, lead = 2 * time.Second, 4 * time.Second

var verbose = flag.Bool("v", false, "print each encode's groups, and each miss")

type encode struct {
	scene, encoder, codec string
	looks                 []media.Look
	spent                 time.Duration // in the judge
}

func main() {
	flag.Parse()
	for _, kind := range []string{"picture", "sound"} {
		files, _ := filepath.Glob(filepath.Join(flag.Arg(0), kind, "*", "*.mp4"))
		var all []encode
		for _, file := range files {
			e, err := judge(file)
			if err != nil {
				log.Fatalf("%s: %v", file, err)
			}
			all = append(all, e)
		}
		fmt.Printf("%s, %d encodes\n", kind, len(all))
		score(all, lineup.Blank{}.After(kind == "picture"))
	}
}

func judge(path string) (e encode, err error) {
	e.scene, e.encoder = filepath.Base(filepath.Dir(path)), strings.TrimSuffix(filepath.Base(path), ".mp4")
	e.codec, _, _ = strings.Cut(e.encoder, "-")
	file, err := os.Open(path)
	if err != nil {
		return e, err
	}
	defer file.Close()
	in, err := fmp4.NewReader(file)
	var j content.Judge
	for err == nil {
		var samples []fmp4.Sample
		samples, err = in.Next()
		began := time.Now()
		for _, s := range samples {
			if s.Key && s.PTS() >= time.Duration(len(e.looks)+1)*period-20*time.Millisecond {
				e.looks = append(e.looks, j.End())
			}
			j.Add(s)
		}
		e.spent += time.Since(began)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return e, err
}

// switches returns when viewers would leave a for b: at the end of the group after the one that decides it.
func switches(a, b encode, after time.Duration) (at time.Duration, ok bool) {
	for i := range min(len(a.looks), len(b.looks)) {
		blank, shows := a.looks[i], b.looks[i]
		if blank.Content.Blank() && shows.Content.Shows() && blank.Lasted(after, period) && shows.Lasted(after, period) &&
			(health.Shows{}).With(shows, 1).Refutes(health.BlankOf(blank, 1)) {
			return time.Duration(i+2) * period, true
		}
	}
	return 0, false
}

func score(all []encode, after time.Duration) {
	var same, wrong int
	var most float64
	faults := map[string]*[3]int{} // in time, late, never
	for _, a := range all {
		if most = max(most, a.spent.Seconds()/period.Seconds()/float64(len(a.looks))); *verbose {
			fmt.Println(" ", a.scene, a.encoder, a.looks)
		}
		for _, b := range all {
			at, switched := switches(a, b, after)
			if a.scene == b.scene && a.encoder != b.encoder {
				if same++; switched {
					wrong++
					fmt.Println("  WRONG:", a.scene, a.encoder, "to", b.encoder)
				}
			}
			if !strings.HasPrefix(a.scene, "fault-") || !strings.HasPrefix(b.scene, "plain-") || a.codec != b.codec {
				continue
			}
			row := a.scene + map[bool]string{true: ", like encoders", false: ", unlike encoders"}[a.encoder == b.encoder]
			if faults[row] == nil {
				faults[row] = new([3]int)
			}
			switch {
			case !switched:
				if faults[row][2]++; *verbose {
					fmt.Println("  missed:", a.scene, a.encoder, "beside", b.scene, b.encoder)
				}
			case at > lead+after+2*period:
				faults[row][1]++
			default:
				faults[row][0]++
			}
		}
	}
	fmt.Printf("  %d wrong switches in %d pairs of one scene; the dearest encode took %.2f%% of a core\n", wrong, same, 100*most)
	for _, row := range slices.Sorted(maps.Keys(faults)) {
		fmt.Printf("  %-36s %3d in time, %3d late, %3d missed\n", row, faults[row][0], faults[row][1], faults[row][2])
	}
}
