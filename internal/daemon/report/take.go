package report

import (
	"fmt"

	"github.com/hitless/hitless/internal/core/status"
)

// TakeRequest is what is posted to /take.
type TakeRequest struct {
	Channel string `json:"channel"`
	Source  string `json:"source,omitempty"`
	Auto    bool   `json:"auto,omitempty"` // in place of Source, it ends the channel's take
	// Stamp is from status.Stamp, for the take that GET /take?channel=PATH returns. Without it the relay's clock
	// is used, and a request that was held up on its way can replace a take that was made meanwhile.
	Stamp uint64 `json:"stamp,omitempty"`
}

// TakeResult is the answer.
type TakeResult struct {
	status.Receipts
	Confirmed   int      `json:"confirmed"` // how many relays have it
	Unreachable []string `json:"unreachable,omitempty"`
	// Warnings are sentences about whatever may keep a viewer from following it.
	Warnings []string `json:"warnings,omitempty"`
}

// DescribeTake returns a sentence.
func DescribeTake(k status.Take) string {
	switch {
	case k.Holder == "":
		return fmt.Sprintf("The channel failed over to source %s and stays there, as its failback is manual.", k.Source)
	case k.Source == "":
		return fmt.Sprintf("The choice of source was set to automatic by %s at %s.", k.Holder, k.Relay)
	}
	return fmt.Sprintf("Source %s was taken by %s at %s.", k.Source, k.Holder, k.Relay)
}

// DescribeFailure returns a sentence about a source that has lost its place under manual failback.
func DescribeFailure(source string) string {
	return fmt.Sprintf("The channel failed over from source %s and does not go back, as its failback is manual.", source)
}
