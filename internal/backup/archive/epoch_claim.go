package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
)

const epochDirectory = "epochs/"

// ErrEpochClaimed means that another writer has claimed the same epoch of a continuous backup, or a later one.
var ErrEpochClaimed = errors.New("another cluster writes to the location, which is a copy of this one or its original")

// EpochClaim identifies one writer of a continuous backup's log. Copies of a cluster have one owner ID and count the same epochs, so it has a random part.
type EpochClaim struct {
	epoch uint64
	name  string
}

// NewEpochClaim returns a claim that differs from all others.
func NewEpochClaim(epoch uint64) EpochClaim {
	return EpochClaim{epoch: epoch, name: fmt.Sprintf("%d-%s", epoch, strings.ToLower(rand.Text()))}
}

// HasEpochClaim reports whether ClaimEpoch has stored claim, and no later epoch has removed it.
func (a *Archive) HasEpochClaim(ctx context.Context, claim EpochClaim) (bool, error) {
	return a.hasFile(ctx, epochDirectory+claim.name)
}

// ClaimEpoch stores claim and removes those of earlier epochs, or fails with ErrEpochClaimed. Each writer stores its claim before it
// looks for others, so at most one succeeds in an epoch.
func (a *Archive) ClaimEpoch(ctx context.Context, claim EpochClaim) error {
	if err := a.storage.write(ctx, epochDirectory+claim.name, nil); err != nil {
		return convertError(ctx, "write", epochDirectory+claim.name, err)
	}
	claims, err := a.listEpochClaims(ctx)
	if err != nil {
		return err
	}
	for _, other := range claims {
		if other != claim && other.epoch >= claim.epoch {
			return ErrEpochClaimed
		}
	}
	for _, other := range claims {
		if other != claim {
			// A bucket may forbid deletions. A writer whose claim stays then has no notice of its successor, but the log goes on.
			_ = a.removeFile(ctx, epochDirectory+other.name)
		}
	}
	return nil
}

// ReadLastEpoch returns the highest epoch with a claim, or 0.
func (a *Archive) ReadLastEpoch(ctx context.Context) (lastEpoch uint64, err error) {
	claims, err := a.listEpochClaims(ctx)
	for _, claim := range claims {
		lastEpoch = max(lastEpoch, claim.epoch)
	}
	return lastEpoch, err
}

func (a *Archive) listEpochClaims(ctx context.Context) (claims []EpochClaim, err error) {
	names, err := a.listNames(ctx, epochDirectory, "")
	for _, name := range names {
		claim := EpochClaim{name: name}
		if _, err := fmt.Sscanf(name, "%d-", &claim.epoch); err == nil {
			claims = append(claims, claim)
		}
	}
	return claims, err
}
