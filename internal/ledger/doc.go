// Package ledger chooses the job's root and counts its fetches from storage.
package ledger
