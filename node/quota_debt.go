package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

// quotaDebtResolution is by how much the stored debt may fall short. It keeps an ordinary load from causing writes.
const quotaDebtResolution = 10 * time.Second

// storedQuotaDebt carries the service's estimate over a restart, since the other companies do not forget the debt.
type storedQuotaDebt struct {
	admission.QuotaTerms
	Time time.Time     `json:"time"`
	Debt time.Duration `json:"debt_nanoseconds"`
}

// getRemainder never exceeds Debt, even if the clock was set back.
func (s storedQuotaDebt) getRemainder() time.Duration {
	return max(s.Debt-max(time.Since(s.Time), 0), 0)
}

func (n *node) getQuotaDebtFile() string {
	return filepath.Join(n.Config.DataDirectory, "quota-debt.json")
}

// loadQuotaDebt ignores a missing or damaged file, because the debt is only an estimate.
func (n *node) loadQuotaDebt() {
	var stored storedQuotaDebt
	if data, err := os.ReadFile(n.getQuotaDebtFile()); err == nil && json.Unmarshal(data, &stored) == nil {
		n.service.Quota.RestoreDebt(stored.QuotaTerms, time.Now().Add(stored.getRemainder()))
	}
}

// storeQuotaDebt writes the debt if it has outgrown previous, and returns the argument of the next call.
func (n *node) storeQuotaDebt(previous storedQuotaDebt) storedQuotaDebt {
	now := time.Now()
	current := storedQuotaDebt{admission.GetQuotaTerms(n.service.GetProgress()), now, n.service.Quota.GetOrderedDebt(now)}
	if current.QuotaTerms != previous.QuotaTerms {
		previous = storedQuotaDebt{}
	}
	if current.Debt <= previous.getRemainder()+quotaDebtResolution {
		return previous
	}
	data, err := json.Marshal(current)
	if err == nil {
		err = configfile.Write(n.getQuotaDebtFile(), data, 0o600)
	}
	if err != nil {
		n.Logger.Warn("cannot store the quota debt", "error", err)
	}
	return current
}
