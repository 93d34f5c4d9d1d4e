package job

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"kestrel.example/treecache/internal/sys/owned"
)

// A node reads storage with its user's rights for whoever has the job's key. A pipe hides who
// owns a job file, so the key is signed with a secret that the user's machines share.
const signingSecret owned.Secret = "jobs"

// Signer returns a function that sets a Spec's Signature, unless the user has no home that can keep the secret.
// Call it before the plan, since it may change the home, which the job may cache.
func Signer() func(*Spec) {
	secret, err := signingSecret.AtHome()
	return func(s *Spec) {
		if err == nil {
			s.Signature = s.signature(secret)
		}
	}
}

func (s *Spec) signature(secret string) []byte {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write(s.Key[:])
	return mac.Sum(nil)
}

// checkSignature returns an error unless this machine's secret shows that the user has signed s.
func (s *Spec) checkSignature() error {
	const patience = 2 * time.Minute // as a launch has for its start, and all nodes ask at once
	secret, err := signingSecret.FindAtHome(patience)
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("it came through a pipe, which hides its owner, and this machine has no secret to check it by; "+
			"give --job the file's name, or copy ~/%s/%s here with cp -a or rsync -a", owned.SecretsDir, signingSecret)
	case err != nil:
		return fmt.Errorf("it came through a pipe, and cannot be checked: %w; give --job the file's name", err)
	case !hmac.Equal(s.Signature, s.signature(secret)):
		return fmt.Errorf("it came through a pipe, and you did not plan it, unless that was with another home than this machine's; "+
			"plan a new job, and keep its file where only you can write, or give both homes the same ~/%s/%s", owned.SecretsDir, signingSecret)
	}
	return nil
}
