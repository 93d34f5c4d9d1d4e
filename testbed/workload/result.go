package workload

import (
	"cmp"
	"time"
)

// A Result is what one rank saw, or several together.
type Result struct {
	// Wrong counts answers that differ from storage, a false "not found" included.
	Wrong int `json:"wrong_answers"`
	// Errors counts explicit errors.
	Errors     int    `json:"errors"`
	FirstWrong string `json:"first_wrong_answer,omitempty"`
	FirstError string `json:"first_error,omitempty"`
	// SlowestCall is the longest system call. Import does not measure it.
	SlowestCall time.Duration `json:"slowest_call_ns"`
	// Files counts the files that were read, and Bytes the bytes that were checked.
	Files int   `json:"files_read"`
	Bytes int64 `json:"bytes_checked"`
	// Loaded is when the last rank of a whole launch turned from its stack to its input.
	Loaded time.Time `json:"stack_loaded,omitzero"`
	// Calls leaves out those on the input of a whole launch, which are InputCalls.
	Calls      Calls `json:"calls,omitzero"`
	InputCalls Calls `json:"input_calls,omitzero"`
}

// Add includes other in r.
func (r *Result) Add(other Result) {
	r.Wrong += other.Wrong
	r.Errors += other.Errors
	r.FirstWrong = cmp.Or(r.FirstWrong, other.FirstWrong)
	r.FirstError = cmp.Or(r.FirstError, other.FirstError)
	r.SlowestCall = max(r.SlowestCall, other.SlowestCall)
	r.Files += other.Files
	r.Bytes += other.Bytes
	r.Calls.Add(other.Calls)
	r.InputCalls.Add(other.InputCalls)
	if other.Loaded.After(r.Loaded) {
		r.Loaded = other.Loaded
	}
}

// Failure returns the result of a rank that got no further than err.
func Failure(err error) Result { return Result{Errors: 1, FirstError: err.Error()} }
