package history

import (
	"maps"
	"slices"
	"strings"
)

// listWritesByCompany returns the writes that each company's ledger holds, by token.
func (c *checker) listWritesByCompany() map[string]map[string][]LedgerWrite {
	result := map[string]map[string][]LedgerWrite{}
	for _, company := range c.Header.Companies {
		result[company] = map[string][]LedgerWrite{}
	}
	for _, held := range c.Ledgers {
		for _, write := range held.Writes {
			if byToken := result[held.Company]; byToken != nil {
				byToken[write.Token] = append(byToken[write.Token], write)
			}
		}
	}
	return result
}

// checkDurability requires each acknowledged write, with its outcome and at its
// position, in its company's final ledger, and a shared one in every company's.
func (c *checker) checkDurability(result *CheckResult) {
	writesByCompany := c.listWritesByCompany()
	for _, write := range c.requests {
		for _, company := range c.Header.Companies {
			if write.Status.isFinal() && (company == write.Company || write.Kind.isSharedWrite()) {
				held := writesByCompany[company][write.Token]
				result.require(slices.Contains(held, LedgerWrite{write.Token, write.Company, write.Outcome}),
					"%s was answered with %+v, but the ledger of %s has %+v", write, write.Outcome, company, held)
			}
		}
	}
}

// checkReplication requires that at most f voters deny having committed a
// shared entry, in linearizable reads that start after its acknowledgement.
func (c *checker) checkReplication(result *CheckResult) {
	readsByPosition := map[string][]*Operation{}
	for _, read := range c.Operations {
		if read.Kind == KindGetEntry && read.IsLinearizable && !slices.Contains(c.Header.Participants, read.Company) {
			readsByPosition[read.Key] = append(readsByPosition[read.Key], read)
		}
	}
	for _, write := range c.requests {
		if reads := readsByPosition[write.Position]; write.Kind.isSharedWrite() && len(reads) > 0 {
			var absentCompanies []string
			for _, read := range reads {
				if read.Status == StatusNotFound && read.Start > write.End && !slices.Contains(absentCompanies, read.Company) {
					absentCompanies = append(absentCompanies, read.Company)
				}
			}
			result.require(len(absentCompanies) <= c.Header.FaultCount, "%s was acknowledged at %s, which %v had not committed",
				write, write.Position, absentCompanies)
		}
	}
}

// checkAgreement requires one entry for each position, during the run and on every node afterwards.
func (c *checker) checkAgreement(result *CheckResult) {
	type observation struct{ node, digest string }
	firstObservations := map[string]observation{}
	compare := func(subject, node, digest string) {
		if first, isSeen := firstObservations[subject]; isSeen {
			result.require(first.digest == digest, "%s and %s show different %s", first.node, node, subject)
		} else {
			firstObservations[subject] = observation{node, digest}
		}
	}
	for _, read := range c.Operations {
		if read.Kind == KindGetEntry && read.Status == StatusOK {
			compare("entries at "+read.Key, read.Node, read.Digest)
		}
	}
	for _, held := range c.Ledgers {
		for _, position := range slices.Sorted(maps.Keys(held.Digests)) {
			compare("entries in the run that ends at "+position, held.Node, held.Digests[position])
		}
	}
}

// isOwnKey reports whether a read names a key of its own company.
func isOwnKey(read *Operation) bool { return strings.Contains(read.Key, "/"+read.Company+"/") }

// checkPrivacy requires that no company can read another's record, or holds its bytes in an entry.
func (c *checker) checkPrivacy(result *CheckResult) {
	for _, read := range c.Operations {
		if read.Kind == KindGetRecord && !isOwnKey(read) {
			result.require(read.Status != StatusOK, "%s returned another company's record", read)
		}
	}
	for _, held := range c.Ledgers {
		result.require(len(held.LeakedPositions) == 0, "%s holds private data outside its owner's private chain, at %v",
			held.Node, held.LeakedPositions)
	}
}

// checkProgress requires that, during each fault, the companies that it leaves healthy complete writes.
func (c *checker) checkProgress(result *CheckResult) {
	for _, injected := range c.Faults {
		hasProgress := map[progressKey]bool{}
		for _, attempt := range c.Operations {
			if attempt.Kind.isWrite() && attempt.Status.isFinal() && attempt.Start >= injected.Start &&
				attempt.End <= injected.End {
				hasProgress[progressKey{attempt.Company, attempt.Kind.isSharedWrite()}] = true
			}
		}
		const format = "%s completed no %s write from %s to %s, under the fault %s of %v"
		for _, company := range injected.PrivateCompanies {
			result.require(hasProgress[progressKey{company, false}], format, company, "private", injected.Start, injected.End,
				injected.Name, injected.Nodes)
		}
		for _, company := range injected.SharedCompanies {
			result.require(hasProgress[progressKey{company, true}], format, company, "shared", injected.Start, injected.End,
				injected.Name, injected.Nodes)
		}
	}
}

// checkEvidence requires that no honest company has signed two conflicting messages that another has seen.
func (c *checker) checkEvidence(result *CheckResult) {
	for _, company := range subtract(c.Header.Companies, c.End.DishonestCompanies) {
		result.require(!slices.Contains(c.End.AccusedCompanies, company),
			"the shared chain holds evidence against the honest company %s", company)
	}
}

// checkAtMostOnce requires one outcome for each request, one entry unless it
// was refused, and no entry that nobody sent.
func (c *checker) checkAtMostOnce(result *CheckResult) {
	for _, write := range c.requests {
		result.require(write.Status != StatusUnknown, "%s never got its outcome; last error: %s", write,
			write.attempts[len(write.attempts)-1].Error)
	}
	for _, answer := range c.Operations {
		if write := c.requestByID[answer.RequestID]; write != nil && answer.Status.isFinal() {
			result.require(answer.Outcome == write.Outcome, "%s gave %+v, but the request's first outcome was %+v", answer,
				answer.Outcome, write.Outcome)
		}
	}
	for _, held := range c.Ledgers {
		positionByToken := map[string]string{}
		for _, entry := range held.Writes {
			switch write, earlierPosition := c.requestByToken[entry.Token], positionByToken[entry.Token]; {
			case write == nil:
				result.require(false, "%s holds a write at %s that no client sent", held.Node, entry.Position)
			case write.Status == StatusRefused:
				result.require(false, "%s was refused (%s), but %s holds it at %s", write, write.Error, held.Node, entry.Position)
			default:
				result.require(earlierPosition == "", "%s took effect at both %s and %s", write, earlierPosition, entry.Position)
			}
			positionByToken[entry.Token] = entry.Position
		}
	}
}

// checkRecovery requires that every node votes again after each fault, and serves the whole ledger at the end.
func (c *checker) checkRecovery(result *CheckResult) {
	for _, injected := range c.Faults {
		result.require(injected.RecoveryError == "", "after the fault %s of %v: %s", injected.Name, injected.Nodes,
			injected.RecoveryError)
	}
	for _, held := range c.Ledgers {
		result.require(held.Error == "", "%s did not serve its ledger: %s", held.Node, held.Error)
	}
}

// checkLoad takes over the result of the background load's own model.
func (c *checker) checkLoad(result *CheckResult) {
	if load := c.End.Load; load != nil {
		result.CaseCount, result.ViolationCount = load.VerifiedEntryCount, max(load.ViolationCount, 0)
		result.Examples = load.Violations[:min(len(load.Violations), maxExampleCount)]
	}
}
