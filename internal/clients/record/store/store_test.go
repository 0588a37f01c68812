package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func TestAFolderAndABucketBehaveAlike(t *testing.T) {
	backend := s3mem.New()
	must(t, backend.CreateBucket("archive"))
	server := httptest.NewServer(gofakes3.New(backend).Server())
	defer server.Close()
	// HITLESS_TEST_S3 may name a real server, which has the bucket and takes these keys.
	s3 := S3{Endpoint: cmp.Or(os.Getenv("HITLESS_TEST_S3"), server.URL), AccessKey: "test", SecretKey: "test-secret"}
	for _, place := range []string{filepath.Join(t.TempDir(), "new", "folder"), "s3://archive", "s3://archive/a/prefix/"} {
		s, err := Open(place, s3)
		must(t, err)
		ctx := t.Context()
		expect := func(folder, want string) {
			items, err := s.List(ctx, folder)
			must(t, err)
			var got []string
			for _, item := range items {
				got = append(got, item.Name+map[bool]string{true: "/", false: fmt.Sprint(":", item.Size)}[item.Folder])
			}
			if slices.Sort(got); strings.Join(got, " ") != want {
				t.Errorf("%s: %s has %v, want %s", place, folder, got, want)
			}
		}
		for _, key := range []string{"n=2F1/1/video/a", "n=2F1/1/video/b", "n=2F1/1/video/b", "n=2F1/10/video/c", "n=2F1/x"} {
			must(t, s.Put(ctx, key, []byte(key)))
		}
		expect("n=2F1", "1/ 10/ x:7")
		expect("n=2F1/1/video", "a:15 b:15")
		expect("absent", "")
		if _, err := s.Get(ctx, "n=2F1/absent"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: a missing object gives %v", place, err)
		}
		must(t, s.Remove(ctx, "n=2F1", []Item{{Name: "1", Folder: true}, {Name: "x"}, {Name: "absent"}}))
		expect("n=2F1/1/video", "")
		expect("n=2F1/10/video", "c:16")

		var racers sync.WaitGroup
		var won atomic.Int64
		for i := range byte(8) {
			racers.Go(func() {
				if err := s.Create(ctx, "runs/0", []byte{1 << i}); err == nil {
					won.Add(1 << i)
				} else if !errors.Is(err, fs.ErrExist) {
					t.Error(err)
				}
			})
		}
		racers.Wait()
		if data, err := s.Get(ctx, "runs/0"); err != nil || int64(data[0]) != won.Load() {
			t.Errorf("%s: the winners are %08b, and it has %08b, %v", place, won.Load(), data, err)
		}
	}
}

// A disk knows what a power loss would leave: each file's bytes and each folder's names as they were last synced.
type disk struct {
	bytes map[uint64]string // by inode
	names map[string]map[string]uint64
}

func inode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (d disk) sync(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if !info.IsDir() {
		data, err := os.ReadFile(f.Name())
		d.bytes[inode(info)] = string(data)
		return err
	}
	infos, err := f.Readdir(0)
	d.names[f.Name()] = map[string]uint64{}
	for _, info := range infos {
		d.names[f.Name()][info.Name()] = inode(info)
	}
	return err
}

func (d disk) afterPowerLoss(dir, key string) string {
	var file uint64
	for name := range strings.SplitSeq(key, "/") {
		if file, dir = d.names[dir][name], filepath.Join(dir, name); file == 0 {
			return ""
		}
	}
	return d.bytes[file]
}

// Another process lists the folder before each of a writer's syncs, where the writer may also crash or find the disk full.
func TestWhatIsListedOutlastsAPowerLossAtAnyStep(t *testing.T) {
	keys := []string{"one/1/video/a", "one/1/video/b", "one/2/video/c", "one/runs/0"}
	errCrash := errors.New("crash")
	for _, fault := range []error{errCrash, syscall.ENOSPC} {
		for failAt, steps := 1, 1; failAt <= steps; failAt++ {
			top, d := t.TempDir(), disk{map[uint64]string{}, map[string]map[string]uint64{}}
			open := func(sync func(*os.File) error) *folder {
				f, err := openFolder(filepath.Join(top, "store"))
				must(t, err)
				f.sync = sync
				return f
			}
			safe := func(key string) {
				if got := d.afterPowerLoss(top, "store/"+key); got != key {
					t.Fatalf("%v at step %d: a power loss would leave %q of %s", fault, failAt, got, key)
				}
			}
			look := func() {
				for _, key := range keys {
					items, err := open(d.sync).List(t.Context(), path.Dir(key))
					must(t, err)
					for _, item := range items {
						safe(path.Join(path.Dir(key), item.Name))
					}
				}
			}
			steps = 0
			sync := func(f *os.File) error {
				if !strings.HasPrefix(f.Name(), top) {
					return nil
				}
				look()
				if steps++; steps == failAt && errors.Is(fault, errCrash) {
					panic(fault)
				} else if steps == failAt && f.Name() != top { // whose errors the store can't tell from a lack of rights
					return fault
				}
				return d.sync(f)
			}
			writer := open(sync)
			write := func(key string) (err error) {
				defer func() {
					if recover() != nil {
						writer, err = open(sync), errCrash
					}
				}()
				if strings.Contains(key, "runs") {
					return writer.write(key, []byte(key), link)
				}
				return writer.write(key, []byte(key), os.Rename)
			}
			for _, key := range keys {
				if err := write(key); errors.Is(err, fault) {
					if look(); !errors.Is(write(key), fs.ErrExist) {
						safe(key)
					}
				} else {
					must(t, err)
				}
				safe(key)
			}
			if litter, _ := filepath.Glob(filepath.Join(top, "store/one/*/*", unfinished+"*")); !errors.Is(fault, errCrash) && len(litter) > 0 {
				t.Errorf("a full disk keeps %v", litter)
			}
		}
	}
}

func TestS3NeedsItsEndpointAndKeysToBeGiven(t *testing.T) {
	for want, s3 := range map[string]S3{"AWS_ENDPOINT_URL": {AccessKey: "a", SecretKey: "b"}, "AWS_ACCESS_KEY_ID": {Endpoint: "http://127.0.0.1:1"}} {
		if _, err := Open("s3://archive", s3); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want it to name %s", err, want)
		}
	}
}
