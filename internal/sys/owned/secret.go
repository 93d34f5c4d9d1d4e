package owned

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// A Secret names a random word that only the user can read. The word is a symlink's target, so it is made in one step.
type Secret string

// SecretLength is how many letters and digits the word has. Each is worth five bits.
const SecretLength = 26

// In returns the secret that is kept in dir, which is private. It makes either if need be.
func (s Secret) In(dir string) (string, error) {
	word, err := s.read(dir)
	if !errors.Is(err, fs.ErrNotExist) {
		return word, err
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o700); err != nil {
		return "", err
	}
	own, err := Make(dir)
	if err != nil {
		return "", err
	}
	defer own.Close()
	if err := own.Symlink(strings.ToLower(rand.Text()[:SecretLength]), string(s)); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return s.read(dir)
}

// AtHome is In for the user's home, where all of their machines can find it.
func (s Secret) AtHome() (string, error) { return InHome(s.In, UsualPatience) }

// FindAtHome is AtHome, but makes nothing.
func (s Secret) FindAtHome(patience time.Duration) (string, error) { return InHome(s.read, patience) }

// UsualPatience is how long to wait for the home, for a secret that one can do without.
const UsualPatience = 5 * time.Second

func (s Secret) read(dir string) (string, error) {
	own, err := Open(dir)
	if err != nil {
		return "", err
	}
	defer own.Close()
	word, err := own.Readlink(string(s))
	if err == nil && (len(word) != SecretLength || strings.ContainsAny(word, "/.")) {
		return "", fmt.Errorf("%q is damaged; remove it", filepath.Join(dir, string(s)))
	}
	return word, err
}

// SecretsDir is where a home has its secrets.
const SecretsDir = ".local/state/treecache"

// InHome calls get with the user's SecretsDir, and gives up on a home that has stalled.
func InHome(get func(dir string) (string, error), patience time.Duration) (string, error) {
	var word string
	done := make(chan error, 1)
	go func() {
		dir, err := home()
		if err == nil {
			word, err = get(filepath.Join(dir, SecretsDir))
		}
		done <- err
	}()
	select {
	case err := <-done:
		return word, err
	case <-time.After(patience):
		return "", fmt.Errorf("your home directory has not answered in %v", patience)
	}
}

// home prefers the account's to HOME, which jobs often set to a directory of their own.
func home() (string, error) {
	if user := getent("passwd", os.Geteuid()); len(user) > homeField {
		if own, err := Open(user[homeField]); err == nil {
			return user[homeField], own.Close()
		}
	}
	dir, unset := os.UserHomeDir()
	if _, err := os.Stat(dir + "/."); cmp.Or(unset, err) != nil {
		return "", fmt.Errorf("your home directory: %w", fs.ErrNotExist)
	}
	return dir, nil
}
