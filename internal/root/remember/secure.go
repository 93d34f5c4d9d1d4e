package remember

import "context"

type unusedKey struct{}

// Unused marks the calls for files that no rank has used. They add nothing to the memory.
func Unused(ctx context.Context) context.Context { return context.WithValue(ctx, unusedKey{}, true) }

func isUnused(ctx context.Context) bool { return ctx.Value(unusedKey{}) != nil }
