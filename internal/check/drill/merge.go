package drill

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// Judge adds up every record under some directories, and reports on the drill.
func Judge(p *plan.Plan, dirs ...string) (*judge.Report, error) {
	var sum record.Record
	add := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, record.Suffix) {
			return err
		}
		r, err := record.Read(path)
		switch {
		case err != nil:
			return err
		case r.Digest != p.Digest:
			return fmt.Errorf("%s was recorded with another scenario, or another version of it", path)
		case len(sum.Parts) > 0 && !r.Start.Equal(sum.Start):
			return fmt.Errorf("%s is of the run that started at %v, and others are of the one at %v", path, r.Start, sum.Start)
		case slices.ContainsFunc(r.Parts, func(part string) bool { return slices.Contains(sum.Parts, part) }):
			return fmt.Errorf("%s is a second record of %v", path, r.Parts)
		}
		sum.Start = r.Start
		sum.Merge(r)
		return nil
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, add); err != nil {
			return nil, err
		}
	}
	if len(sum.Parts) == 0 {
		return nil, errors.New("found no file whose name ends in " + record.Suffix)
	}
	if len(sum.Egress) > 0 {
		p.Mesh.Egress = scenario.Rate(sum.Egress[0])
	}
	report := judge.Verdict(p, &sum)
	if report.Void = append(gaps(p, &sum), report.Void...); len(report.Void) > 0 && report.Outcome == judge.Held {
		report.Outcome = judge.Inconclusive
	}
	if sum.Swamped && len(report.Failures) == 0 && report.Promises[0].Held && report.Promises[4].Held { // its own delays explain the others
		report.Outcome = judge.Inconclusive
	}
	return report, nil
}
