package server

import (
	"bufio"
	"context"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/config/token"
)

// PageService names the streams between nodes that carry pages. A client, or its load balancer, may ask any node
// for the next page of a list. That node passes the request to the one that holds the list's view. The answer is the
// page or an Error, and then a MultiplexResponse with the position. Each message is a delimited Any.
const PageService = "page"

const forwardingTimeout = 20 * time.Second

func forwardPage[Response any](ctx context.Context, a *ledgerAPI, list *snapshotList) (page Response, err error) {
	message, position, err := a.exchangePage(ctx, list)
	if refusal, isRefusal := message.(*nerovav1.Error); isRefusal {
		return page, newDetailedStatus(refusal).Err()
	}
	page, isPage := message.(Response)
	if err != nil || !isPage {
		if err := a.service.CheckAvailable(); err != nil { // Another node may still reach the owner.
			return page, convertError(err)
		}
		return page, status.Errorf(codes.Aborted, "page_token: node %.64q holds the position that the list shows, and "+
			"does not answer (%v); read the list again from its first page", list.owner, err)
	}
	// Later reads of this node must not show less than the page.
	consistency, err := a.parseConsistency((*nerovav1.GetRecordRequest)(nil), position)
	if err == nil {
		err = a.waitForConsistency(ctx, consistency)
	}
	if err == nil {
		err = getCall(ctx).reserveJSON(ctx, page)
	}
	setPositionText(ctx, position)
	return page, convertError(err)
}

func (a *ledgerAPI) exchangePage(
	ctx context.Context, list *snapshotList,
) (page proto.Message, position string, err error) {
	ctx, cancel := context.WithTimeout(ctx, forwardingTimeout)
	defer cancel()
	stream, err := a.options.DialNode(ctx, list.owner, PageService)
	if err != nil {
		return nil, "", err
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	if err := writeAnyMessage(stream, list.request); err != nil {
		return nil, "", err
	}
	reader := bufio.NewReader(stream)
	if page, err = readAnyMessage(reader); err != nil {
		return nil, "", err
	}
	trailer, err := readAnyMessage(reader)
	frame, _ := trailer.(*nerovav1.MultiplexResponse)
	return page, frame.GetPosition(), err
}

// ServePage answers a stream of PageService from the node called peer, which has authorized the request.
func (s *Server) ServePage(peer string, stream net.Conn) {
	ctx, cancel := context.WithTimeout(s.api.lifetime, forwardingTimeout)
	defer cancel()
	_ = stream.SetDeadline(time.Now().Add(forwardingTimeout)) // The next read reports a closed stream.
	request, err := readAnyMessage(bufio.NewReader(stream))
	if err != nil {
		return
	}
	forwarded := &call{policy: s.policy}
	forwarded.credential.peerGrant = &token.Grant{Name: peer, Level: token.LevelRead}
	defer forwarded.releaseResponse()
	trailer := &nerovav1.MultiplexResponse{}
	ctx = context.WithValue(context.WithValue(ctx, callKey{}, forwarded), deferredPositionKey{}, &trailer.Position)
	page, err := s.api.readForwardedPage(ctx, request)
	if err != nil {
		page = describeError(err)
	}
	if writeAnyMessage(stream, page) == nil {
		_ = writeAnyMessage(stream, trailer) // The peer reports a failure.
	}
}

func (a *ledgerAPI) readForwardedPage(ctx context.Context, request proto.Message) (proto.Message, error) {
	switch request := request.(type) {
	case *nerovav1.ListRecordsRequest:
		return a.ListRecords(ctx, request)
	case *nerovav1.ListContainersRequest:
		return a.ListContainers(ctx, request)
	case *nerovav1.ListCorrectionsRequest:
		return a.ListCorrections(ctx, request)
	}
	return nil, errInvalidPageToken
}

func writeAnyMessage(writer io.Writer, message proto.Message) error {
	wrapped, err := anypb.New(message)
	if err == nil {
		_, err = protodelim.MarshalTo(writer, wrapped)
	}
	return err
}

func readAnyMessage(reader *bufio.Reader) (proto.Message, error) {
	wrapped, options := &anypb.Any{}, protodelim.UnmarshalOptions{MaxSize: nerovav1.MaxResponseBytes}
	if err := options.UnmarshalFrom(reader, wrapped); err != nil {
		return nil, err
	}
	return wrapped.UnmarshalNew()
}
