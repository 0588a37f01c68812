package record_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
)

func TestRecordsAddUpThroughTheirFiles(t *testing.T) {
	var sum record.Record
	for shard := range 4 {
		r := record.Record{Counts: record.Counts{Viewers: 250}}
		for i := range 250 {
			d := time.Duration(shard*250+i+1) * time.Millisecond
			r.Hit(record.HitKey{Entry: 1}).Hits.Add(d)
			r.AddBreach(record.Breach{Promise: 2, Count: 1, First: record.Example{At: time.Hour - d}})
		}
		path := filepath.Join(t.TempDir(), "r"+record.Suffix)
		if err := r.Write(path); err != nil {
			t.Fatal(err)
		}
		read, err := record.Read(path)
		if err != nil {
			t.Fatal(err)
		}
		sum.Merge(read)
	}
	hits := sum.Hits[0].Hits
	if hits.Count != 1000 || hits.Quantile(0.15) != 150*time.Millisecond || hits.Quantile(0.99) != 990*time.Millisecond || hits.Max != time.Second {
		t.Errorf("hits of 1 to 1,000 ms add up to %+v", hits)
	}
	if b := sum.Breaches[0]; sum.Viewers != 1000 || b.Count != 1000 || b.First.At != time.Hour-time.Second {
		t.Errorf("%d viewers, and breaches %+v", sum.Viewers, b)
	}
}
