// Package goruntime builds a program on a Go runtime that can simulate processes. It adds to the bubble of
// testing/synctest the two things which that lacks: some of its goroutines can be stopped while the clock runs
// on, and a seed decides their order and every random number. See journal/world.md.
//
// The installed Go is not changed. The build reads edited copies of a few of its files, by -overlay.
package goruntime

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Tag is the build tag of files that use what is added to package runtime.
const Tag = "world"

// added is the new files of GOROOT/src, each with .txt after its name.
//
//go:embed added
var added embed.FS

// edit puts some text after the one place in a file of GOROOT/src that has the anchor.
type edit struct{ file, anchor, text string }

var edits = []edit{
	{"runtime/runtime2.go", "\tbubble  *synctestBubble", "; process *Process; dice uint64"},
	{"runtime/proc.go", "newg.bubble = callergp.bubble", "; newg.process, newg.dice = callergp.process, Roll()"},
	{"time/sleep.go", "func AfterFunc(d Duration, f func()) *Timer {", "h, then := runtime.Bequeath(), f; f = func() { h.Inherit(); then() }"},
	{"time/sleep.go", "\npackage time", `; import "runtime"`},

	// The baton.
	{"runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "if worldQueue(gp, next) { return }"},
	{"runtime/proc.go", "\t// global runq\n", "if sched.runq.empty() { if gp := worldPick(); gp != nil { return gp, false, false } };"},
	{"runtime/proc.go", "\tmp.waitunlockf = unlockf", "; if gp.bubble != nil && reason.isIdleInSynctest() { world.baton = 0 }"},
	{"runtime/proc.go", "\tmcall(park_m)", "; if gp.bubble != nil { world.baton.set(gp) }"},
	{"runtime/proc.go", "func Gosched() {", "if getg().bubble != nil { mcall(worldYield); return }"},
	{"runtime/proc.go", "func goexit0(gp *g) {", "if gp.bubble != nil { world.baton = 0 }"},

	// A goroutine that is held may have a lock, and the clock must run on for those that want it.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{", "waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "if b := getg().bubble; b != nil { return b.now }"},

	// Timers.
	{"runtime/time.go", "type timer struct {", "queuedFor int64"},
	{"runtime/time.go", "func (t *timer) maybeAdd() {", "if t.isFake { worldArm(t); return }"},
	{"runtime/synctest.go", "gp.bubble.timers.check(bubble.now, bubble)", "; worldRunTimers(bubble)"},
	{"runtime/synctest.go", "\n\tnext := bubble.timers.wakeTime()", " + worldWakeTime()"},
	{"runtime/synctest.go", "\n\t\tnext := bubble.timers.wakeTime()", " + worldWakeTime()"},

	// Chance.
	{"runtime/rand.go", "func bootstrapRand() uint64 {", "if true { world.seed++; return worldMix(world.seed) }"},
	{"runtime/rand.go", "func mrandinit(mp *m) {", "if true { return }"},
	{"runtime/rand.go", "func rand() uint64 {", "if true { return worldNoise() }"},
	{"runtime/select.go", "j := cheaprandn(uint32(norder + 1))", "; j = uint32(Roll() % uint64(norder+1))"},
	{"math/rand/v2/rand.go", "func (runtimeSource) Uint64() uint64 {", "if true { return runtime.Roll() }"},
	{"math/rand/v2/rand.go", "\npackage rand", `; import "runtime"`},
	{"crypto/internal/sysrand/rand.go", "func Read(b []byte) {", "for i := range b { b[i] = byte(runtime.Roll()) }; if true { return }"},
	{"crypto/internal/sysrand/rand.go", "\npackage sysrand", `; import "runtime"`},

	// The order of maps.
	{"internal/runtime/maps/runtime.go", "func runtime_mapassign(typ *abi.MapType, m *Map, key unsafe.Pointer) unsafe.Pointer {", "worldAssign(typ, key)"},
	{"internal/runtime/maps/runtime_fast64.go", "func runtime_mapassign_fast64ptr(typ *abi.MapType, m *Map, key unsafe.Pointer) unsafe.Pointer {", "worldAssign(typ, abi.NoEscape(unsafe.Pointer(&key)))"},
	{"internal/runtime/maps/table.go", "it.clearSeq = m.clearSeq", "; it.worldInit()"},
	{"internal/runtime/maps/table.go", "func (it *Iter) Next() {", "if it.dirIdx == worldWalking { it.worldNext(); return }"},

	// A world touches gigabytes at random, so it gains from huge pages.
	{"runtime/mem.go", "sysMapOS(v, n, vmaName)", "; sysHugePageOS(v, n)"},
}

// Build builds a main package in dir, and returns the program's path. Its keys are predictable, so it must never touch a real network.
func Build(ctx context.Context, pkg, dir string) (string, error) {
	root, err := goCommand(ctx, "env", "GOROOT")
	if err != nil {
		return "", err
	}
	overlay, err := writeOverlay(filepath.Join(root, "src"), dir)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, filepath.Base(pkg))
	_, err = goCommand(ctx, "build", "-overlay", overlay, "-tags", Tag, "-o", program, pkg)
	return program, err
}

func goCommand(ctx context.Context, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

func writeOverlay(src, dir string) (string, error) {
	texts := map[string]string{}
	_ = fs.WalkDir(added, "added", func(path string, _ fs.DirEntry, _ error) error { // they are in the program
		if text, err := added.ReadFile(path); err == nil {
			texts[strings.TrimSuffix(strings.TrimPrefix(path, "added/"), ".txt")] = string(text)
		}
		return nil
	})
	for _, e := range edits {
		if texts[e.file] == "" {
			text, err := os.ReadFile(filepath.Join(src, e.file))
			if err != nil {
				return "", err
			}
			texts[e.file] = string(text)
		}
		if n := strings.Count(texts[e.file], e.anchor); n != 1 {
			return "", fmt.Errorf("the edits in package goruntime are for Go 1.26: this Go's %s has %q %d times, and not once", e.file, e.anchor, n)
		}
		texts[e.file] = strings.Replace(texts[e.file], e.anchor, e.anchor+e.text, 1)
	}
	copies := map[string]string{}
	for file, text := range texts {
		path := filepath.Join(dir, strings.ReplaceAll(file, "/", "_"))
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			return "", err
		}
		copies[filepath.Join(src, file)] = path
	}
	list, _ := json.Marshal(map[string]any{"Replace": copies}) // it takes strings
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, list, 0o600)
}
