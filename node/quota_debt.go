package node

import (
	"encoding/json"
	"os"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/service"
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

// quotaDebtFile stores a storedQuotaDebt.
type quotaDebtFile struct {
	path    string
	service *service.Service
	// written is the last value that storeDebt has tried to write.
	written storedQuotaDebt
}

// loadDebt ignores a missing or damaged file, because the debt is only an estimate.
func (f *quotaDebtFile) loadDebt() {
	var stored storedQuotaDebt
	if data, err := os.ReadFile(f.path); err == nil && json.Unmarshal(data, &stored) == nil {
		f.service.Quota.RestoreDebt(stored.QuotaTerms, time.Now().Add(stored.getRemainder()))
	}
}

// storeDebt writes the debt if it has outgrown the last written one.
func (f *quotaDebtFile) storeDebt() error {
	now := time.Now()
	current := storedQuotaDebt{admission.GetQuotaTerms(f.service.GetProgress()), now, f.service.Quota.GetOrderedDebt(now)}
	if current.QuotaTerms != f.written.QuotaTerms {
		f.written = storedQuotaDebt{}
	}
	if current.Debt <= f.written.getRemainder()+quotaDebtResolution {
		return nil
	}
	f.written = current
	data, err := json.Marshal(current)
	if err != nil {
		return err
	}
	return configfile.Write(f.path, data, 0o600)
}
