package main

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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

func TestEveryDurationFlagReadsTimesAsPeopleTypeThem(t *testing.T) {
	readAsTyped(rootCommand)
	for line, name := range map[string]string{"run": "deadline", "start": "start-timeout", "doctor": "clock-skew", "snapshot prune": "older-than"} {
		c, _, err := rootCommand.Find(strings.Fields(line))
		require.NoError(t, err)
		for text, want := range map[string]time.Duration{
			"60": time.Minute, " 0.5 ": time.Second / 2, "0": 0, "00:05:00": 5 * time.Minute, "1:30": 90 * time.Second, "08:09": 489 * time.Second,
			"1-02:00:00": 26 * time.Hour, "7d": 168 * time.Hour, "1h30m": 90 * time.Minute, "90 S": 90 * time.Second, "50ms": 50 * time.Millisecond,
		} {
			require.NoError(t, c.Flags().Set(name, text))
			got, _ := c.Flags().GetDuration(name)
			assert.Equal(t, want, got, text)
		}
		for _, text := range []string{"", "soon", "1:2:3:4", "1,5", "1-2", "1-02:00", "5:", "1e99", "999999d", "NaN"} {
			assert.Error(t, c.Flags().Set(name, text), text)
		}
	}
}

func TestATildeAfterAnEqualsSignIsHome(t *testing.T) {
	t.Setenv("HOME", "/home/me")
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	paths, out := flags.StringArray("path", nil, ""), flags.String("out", "", "")
	assert.NoError(t, flags.Parse([]string{"--path=~/input", "--path=~", "--path=~x,y", "--out=~/env.snap"}))
	flags.Visit(expandHome)
	assert.Equal(t, []string{"/home/me/input", "/home/me", "~x,y"}, *paths)
	assert.Equal(t, "/home/me/env.snap", *out)
}
