// Package textfile reads the files that people type: host files, order files and site.conf.
package textfile

import "strings"

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Lines splits text at LF, CRLF and CR, and drops the byte order mark that some editors put first.
func Lines(text string) []string {
	return strings.Split(lineEnds.Replace(strings.TrimPrefix(text, "\ufeff")), "\n")
}
