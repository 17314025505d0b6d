package admission

import (
	"slices"
	"time"
)

// revocationsPerStall is the number of admissions that waiters may revoke within the pool's stall timeout.
const revocationsPerStall = 20

func (p *MemoryPool) getRevocationInterval() time.Duration {
	return p.stallTimeout / revocationsPerStall
}

// setRevocable records whether account has an admission that revokeOldestAdmission may end.
func (p *MemoryPool) setRevocable(account *MemoryAccount, isRevocable bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.revocable = slices.DeleteFunc(p.revocable, func(other *MemoryAccount) bool { return other == account })
	if isRevocable {
		p.revocable = append(p.revocable, account)
	}
}

// revokeOldestAdmission keeps work that is long, or waits for its client, from blocking a pool that has room.
// That work continues with the memory that it uses, and gets what the pool still has.
func (p *MemoryPool) revokeOldestAdmission() {
	if account := p.chooseRevokedAccount(); account != nil {
		account.EndReservation()
	}
}

// chooseRevokedAccount returns nil while the memory in use, without unused reservations, exceeds the share of admissions.
// It chooses one account in each interval, so that the work which takes over an admission grows before the next choice.
func (p *MemoryPool) chooseRevokedAccount() *MemoryAccount {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.revocable) == 0 || time.Since(p.lastRevocationTime) < p.getRevocationInterval() {
		return nil
	}
	usedBytes := p.used.Load()
	for _, account := range p.revocable {
		usedBytes -= max(account.reserved.Load()-account.used.Load(), 0)
	}
	if usedBytes >= p.limit/admittedDivisor {
		return nil
	}
	p.lastRevocationTime = time.Now()
	return p.revocable[0]
}
