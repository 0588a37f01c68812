package takefile

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/hitless/hitless/internal/core/status"
)

func trusting(authorities ...string) func() []string { return func() []string { return authorities } }

func sample() status.Choices {
	return status.Choices{
		Takes: []status.Take{
			{Channel: "news/one", Source: "backup", Holder: "zoë <desk>", Relay: "a", Version: 1_800_000_000_000},
			{Channel: "news/two", Holder: "bob", Relay: "b", Version: 1_800_000_000_001},
		},
		Failures: []status.Failure{{Channel: "sport", Source: "main", Place: 1}},
	}
}

func saved(t *testing.T) File {
	f := File{Path(t.TempDir(), "a"), trusting("ours")}
	if err := f.Save(sample()); err != nil {
		t.Fatal(err)
	}
	return f
}

func mustHoldSample(t *testing.T, f File) {
	t.Helper()
	got, err := f.Load()
	if diff := cmp.Diff(sample(), got); err != nil || diff != "" {
		t.Errorf("%v\n%s", err, diff)
	}
}

func TestAFileOfVersion1Opens(t *testing.T) {
	mustHoldSample(t, File{"testdata/version-1.json", trusting("ours")})
}

func TestNoFileIsNoError(t *testing.T) {
	if got, err := (File{Path(t.TempDir(), "a"), trusting("ours")}).Load(); err != nil || got.Takes != nil {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestAFileOutlastsTheAddingOfAnAuthority(t *testing.T) {
	f := saved(t)
	f.Authorities = trusting("new", "ours")
	mustHoldSample(t, f)
}

func TestABadFileGivesNothingAndSaysWhy(t *testing.T) {
	replace := func(old, with string) func([]byte) []byte {
		return func(b []byte) []byte { return bytes.Replace(b, []byte(old), []byte(with), 1) }
	}
	for name, c := range map[string]struct {
		spoil func([]byte) []byte
		want  string
	}{
		"empty":          {func([]byte) []byte { return nil }, "empty"},
		"cut short":      {func(b []byte) []byte { return b[:len(b)/2] }, "damaged"},
		"zeroed":         {func(b []byte) []byte { return make([]byte, len(b)) }, "damaged"},
		"other JSON":     {func([]byte) []byte { return []byte("{}") }, "damaged"},
		"a wrong digit":  {replace("1800000000000", "9800000000000"), "damaged"},
		"a newer format": {replace(`"version":1,`, `"version":2,`), "version 2"},
		"another mesh's": {replace("ours", "theirs"), "another certificate authority"},
	} {
		t.Run(name, func(t *testing.T) {
			f := saved(t)
			data, err := os.ReadFile(f.Path)
			if err != nil || os.WriteFile(f.Path, c.spoil(data), 0o600) != nil {
				t.Fatal("cannot spoil the file", err)
			}
			if got, err := f.Load(); err == nil || !strings.Contains(strings.TrimPrefix(err.Error(), f.Path), c.want) || got.Takes != nil {
				t.Errorf("%+v, %v", got, err)
			}
			if err := f.Save(sample()); err != nil {
				t.Fatal(err)
			}
			mustHoldSample(t, f)
		})
	}
}

func TestANameThatIsNotUTF8SpoilsNothingElse(t *testing.T) {
	f, all := saved(t), sample()
	all.Failures[0].Source = "\xff"
	if err := f.Save(all); err != nil {
		t.Fatal(err)
	}
	if got, err := f.Load(); err != nil || len(got.Takes) != 2 {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestAReadOnlyDirectoryKeepsTheOldFile(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root may write anywhere")
	}
	f := saved(t)
	if err := os.Chmod(filepath.Dir(f.Path), 0o500); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.Chmod(filepath.Dir(f.Path), 0o700) })
	if err := f.Save(status.Choices{}); err == nil {
		t.Error("it was saved")
	}
	mustHoldSample(t, f)
}
