package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSizesAreReadAsPeopleTypeThem(t *testing.T) {
	for text, want := range map[string]sizeFlag{
		"256MiB": 256 << 20, "256 mib": 256 << 20, "4G": 4 << 30, "4Gi": 4 << 30, "1.5g": 3 << 29, "2GB": 2e9, "1048576": 1 << 20,
	} {
		var got sizeFlag
		assert.NoError(t, got.Set(text))
		assert.Equal(t, want, got, text)
	}
	for _, text := range []string{"", "0", "-1G", "1,5G", "lots", "G", "9EiB", "1e30"} {
		assert.Error(t, new(sizeFlag).Set(text), text)
	}
}
