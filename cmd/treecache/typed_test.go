package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMonthsAreNotTakenForMinutes(t *testing.T) {
	_, c := unflaggedLaunch()
	assert.ErrorContains(t, c.Flags().Set("deadline", "6M"), "months")
	assert.NoError(t, c.Flags().Set("deadline", "6000MS"))
}

func TestLeadingZerosMakeNoNumberOctal(t *testing.T) {
	for text, want := range map[string]int{"0500": 500, "009": 9, "0": 0, "000": 0, "100": 100} {
		f, c := unflaggedLaunch()
		assert.NoError(t, c.Flags().Set("storage-ops", text))
		assert.Equal(t, want, f.StorageOps, text)
	}
}
