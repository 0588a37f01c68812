// Package world runs a drill in virtual time: whole relays, the real library, TLS and QUIC, on simulated machines
// with limits on cores, packets and open files. See docs/simulator.md.
//
// Each run is a process of its own, the engine, which package goruntime builds.
package world

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world/goruntime"
)

// Run says what to run.
type Run struct {
	Scenario string // a file
	// Seed is added to the scenario's own. It also decides every random choice of the relays, the clients and the network.
	Seed uint64
	// Only, if set, names the one fault to keep. It takes the place of the first, and the run ends soon after.
	Only  string
	Flags []string // added to each relay's
	// Dir, if set, keeps the relays' logs, the clients', and a table of what the machines did in each second.
	Dir     string
	Profile string // if set, the file for a CPU profile
}

// Engine is the path of a program that runs worlds.
type Engine string

// Build builds an Engine in dir, from the module that has the current directory.
func Build(ctx context.Context, dir string) (Engine, error) {
	program, err := goruntime.Build(ctx, "github.com/hitless/hitless/internal/check/world/engine", dir)
	return Engine(program), err
}

// Run runs a world to its end, on one core.
func (e Engine) Run(ctx context.Context, r Run, progress io.Writer) (*judge.Report, error) {
	scratch, err := os.MkdirTemp("", "world")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	request, _ := json.Marshal(r) // it takes strings and numbers
	cmd := exec.CommandContext(ctx, string(e), string(request), scratch)
	var errs bytes.Buffer
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=1"), io.MultiWriter(&errs, progress)
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s, seed %d: %w\n%.20000s", r.Scenario, r.Seed, err, &errs)
	}
	report := new(judge.Report)
	return report, json.Unmarshal(out, report)
}
