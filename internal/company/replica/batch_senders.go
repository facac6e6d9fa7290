package replica

import (
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// withheldSenders keeps the senders of a batch out of its anchor entry while a lost generation's batch may take its
// number. A second anchor entry records them under the final number. It needs ruleVersion4.
type withheldSenders struct {
	// isActive is set from a restore until a batch of the new generation has been executed.
	isActive bool
	// byKey holds the requests of the outbox whose senders are withheld, by RequestKey.
	byKey map[string]withheldSender
}

type withheldSender struct {
	credential string
	generation uint64
}

// recordSender adds the credential of request to the forming batch, or withholds it.
func (r *Replica) recordSender(request *Request) {
	withheld := &r.withheldSenders
	if !withheld.isActive {
		r.outbox.forming.senders = appendSender(r.outbox.forming.senders, request.Credential, request.Count)
		return
	}
	if withheld.byKey == nil {
		withheld.byKey = map[string]withheldSender{}
	}
	withheld.byKey[string(request.Key)] = withheldSender{request.Credential, r.getGeneration()}
}

func appendSender(senders []ledger.Sender, credential string, transactionCount int) []ledger.Sender {
	if len(senders) == 0 || senders[len(senders)-1].Credential != credential {
		senders = append(senders, ledger.Sender{Credential: credential})
	}
	senders[len(senders)-1].TransactionCount += transactionCount
	return senders
}

// settleSenders appends the second anchor entry of a batch that has been executed under number, if it needs one.
func (r *Replica) settleSenders(batch *outboxBatch, number uint64) {
	if senders := r.releaseSenders(batch.requests); len(senders) > 0 {
		r.appendSendersEntry(number, senders)
	} else if batch.mayBeRenumbered {
		r.appendSendersEntry(number, batch.senders)
	}
}

// appendSendersEntry replaces the senders of all earlier anchor entries with number.
func (r *Replica) appendSendersEntry(number uint64, senders []ledger.Sender) {
	r.appendPrivateEntry(&ledger.Entry{
		Kind: ledger.KindAnchor, Generation: r.getGeneration(), BatchNumber: number, Senders: senders,
	})
}

// releaseSenders returns the withheld senders of an executed batch's requests.
func (r *Replica) releaseSenders(requests []queuedRequest) (senders []ledger.Sender) {
	withheld := &r.withheldSenders
	for _, request := range requests {
		sender, isWithheld := withheld.byKey[string(request.key)]
		if !isWithheld {
			return nil // A batch has all its senders withheld, or none.
		}
		if withheld.isActive && sender.generation == r.getGeneration() {
			r.finishFormingBatch()
			withheld.isActive = false
		}
		delete(withheld.byKey, string(request.key))
		senders = appendSender(senders, sender.credential, request.count)
	}
	return senders
}

// appendSenders appends mayBeRenumbered and the senders of each batch.
func (o *outbox) appendSenders(buffer []byte) []byte {
	for batch := range o.visitBatches {
		buffer = codec.AppendList(codec.AppendBool(buffer, batch.mayBeRenumbered), batch.senders, ledger.AppendSender)
	}
	return buffer
}

func (o *outbox) readSenders(reader *codec.Reader) {
	for batch := range o.visitBatches {
		batch.mayBeRenumbered, batch.senders = reader.ReadBool(), codec.ReadList(reader, math.MaxInt, ledger.ReadSender)
	}
}

func appendWithheldSenders(buffer []byte, withheld *withheldSenders) []byte {
	return codec.AppendMap(codec.AppendBool(buffer, withheld.isActive), withheld.byKey,
		func(buffer []byte, sender withheldSender) []byte {
			return codec.AppendUint(codec.AppendString(buffer, sender.credential), sender.generation)
		})
}

func readWithheldSenders(reader *codec.Reader) withheldSenders {
	return withheldSenders{isActive: reader.ReadBool(), byKey: codec.ReadMap(reader,
		func(reader *codec.Reader) withheldSender {
			return withheldSender{reader.ReadString(), reader.ReadUint()}
		})}
}
