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
