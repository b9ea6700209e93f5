package session

import "context"

// `loftlock run` changes two steps of the public calls through their contexts.

type (
	confirmationKey  struct{}
	memberRequestKey struct{}
)

// WithMemberRequest returns a context that gives a Set without RequestMember that function.
func WithMemberRequest(ctx context.Context, request MemberRequest) context.Context {
	return context.WithValue(ctx, memberRequestKey{}, request)
}

// WithConfirmationStart returns a context for the release of a path lock, which calls start once it has written the
// file's changes and checked its path. The caller can so limit only the wait for the confirmation.
func WithConfirmationStart(ctx context.Context, start func()) context.Context {
	return context.WithValue(ctx, confirmationKey{}, start)
}

// StartConfirmation calls the function of WithConfirmationStart, if ctx has one.
func StartConfirmation(ctx context.Context) {
	if start, isSet := ctx.Value(confirmationKey{}).(func()); isSet {
		start()
	}
}
