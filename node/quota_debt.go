package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/atomicfile"
)

// quotaDebtResolution is by how much the stored debt may fall short. It keeps an ordinary load from causing writes.
const quotaDebtResolution = 10 * time.Second

// storedQuotaDebt carries the service's estimate over a restart, since the other companies do not forget the debt.
type storedQuotaDebt struct {
	Epoch uint64        `json:"epoch"`
	Time  time.Time     `json:"time"`
	Debt  time.Duration `json:"debt_nanoseconds"`
}

// getRemainder never exceeds Debt, even if the clock was set back.
func (s storedQuotaDebt) getRemainder() time.Duration {
	return max(s.Debt-max(time.Since(s.Time), 0), 0)
}

// quotaDebtFile keeps the service's quota debt in the data directory.
type quotaDebtFile struct {
	*settings
	service    *service.Service
	lastStored storedQuotaDebt
}

func (f *quotaDebtFile) getPath() string {
	return filepath.Join(f.config.DataDirectory, "quota-debt.json")
}

// loadDebt ignores a missing or damaged file, because the debt is only an estimate.
func (f *quotaDebtFile) loadDebt() {
	var stored storedQuotaDebt
	if data, err := os.ReadFile(f.getPath()); err == nil && json.Unmarshal(data, &stored) == nil {
		f.service.RestoreQuotaDebt(stored.Epoch, stored.getRemainder())
	}
}

// storeDebt writes the debt if it exceeds the stored one.
func (f *quotaDebtFile) storeDebt() {
	current := storedQuotaDebt{f.service.GetProgress().Keyring.Config.Epoch, time.Now(), f.service.GetOrderedDebt()}
	previous := f.lastStored
	if current.Epoch != previous.Epoch {
		previous = storedQuotaDebt{}
	}
	if current.Debt <= previous.getRemainder()+quotaDebtResolution {
		return
	}
	data, err := json.Marshal(current)
	if err == nil {
		err = atomicfile.WriteBytes(f.getPath(), data, 0o600)
	}
	if err != nil {
		f.logger.Warn("cannot store the quota debt", "error", err)
	}
	f.lastStored = current
}
