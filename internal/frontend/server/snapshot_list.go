package server

import (
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// viewSeparator joins the three parts of the page token of a snapshotList: a node, a view id with the checksum of the
// list's selection, and a cursor.
const viewSeparator = "~"

var errListExpired = status.Errorf(codes.Aborted, "page_token: the position that the list shows has expired, as "+
	"after %s without a page or a restart of its node; read the list again from its first page", viewIdleTimeout)

// snapshotList is a request for a page of mutable state. All pages of its list show one view. The chains only
// grow, so their lists need none.
type snapshotList struct {
	request  pageRequest
	isShared bool
	// owner is the node that holds the view viewID. Both are empty for the first page.
	owner, viewID string
}

// findSnapshotList returns nil for any other request.
func findSnapshotList(request any) *snapshotList {
	isShared := false
	switch request.(type) {
	case *nerovav1.ListRecordsRequest:
	case *nerovav1.ListContainersRequest, *nerovav1.ListCorrectionsRequest:
		isShared = true
	default:
		return nil
	}
	list := &snapshotList{request: request.(pageRequest), isShared: isShared}
	if parts := strings.Split(list.request.GetPageToken(), viewSeparator); len(parts) == 3 {
		list.owner = parts[0]
		list.viewID, _, _ = strings.Cut(parts[1], selectionSeparator)
	}
	return list
}

// readSnapshotPage calls read on the view of list, and adds that view to the response's page token. It also returns
// the view's position.
func readSnapshotPage[Response any](
	a *ledgerAPI, query *replica.Query, list *snapshotList, read func(*replica.Query) (Response, error),
) (response Response, position string, err error) {
	err = a.readListPage(query, list, func(view *replica.View, viewQuery *replica.Query) (pageResponse, error) {
		position = view.GetPosition().String()
		response, err = read(viewQuery)
		return any(response).(pageResponse), err
	})
	if errors.Is(err, replica.ErrViewExpired) {
		err = errListExpired
	}
	return response, position, err
}

type pageResponse interface {
	proto.Message
	GetNextPageToken() string
}

func (a *ledgerAPI) readListPage(
	query *replica.Query, list *snapshotList, read func(*replica.View, *replica.Query) (pageResponse, error),
) error {
	var page pageResponse
	readView := func(view *replica.View) (hasNextPage bool, err error) {
		if view.IncludesShared() != list.isShared {
			return false, errInvalidPageToken
		}
		err = query.ReadView(view, func(viewQuery *replica.Query) (err error) {
			page, err = read(view, viewQuery)
			return err
		})
		return err == nil && page.GetNextPageToken() != "", err
	}
	if list.request.GetPageToken() == "" {
		opened, err := query.OpenView(list.isShared)
		if err != nil {
			return err
		}
		if hasNextPage, err := readView(opened); !hasNextPage {
			opened.Close()
			return err
		}
		viewID := a.views.addView(time.Now(), opened)
		if viewID == "" {
			return errShuttingDown
		}
		a.addViewToToken(page, viewID)
		return nil
	}
	view := a.views.acquireView(list.viewID)
	if view == nil {
		return errListExpired
	}
	hasNextPage, err := readView(view.View)
	a.views.releaseView(time.Now(), view, hasNextPage)
	if hasNextPage {
		a.addViewToToken(page, view.id)
	}
	return err
}

func (a *ledgerAPI) addViewToToken(page pageResponse, viewID string) {
	pageToken := a.options.NodeName + viewSeparator + viewID + page.GetNextPageToken()
	message := page.ProtoReflect()
	message.Set(message.Descriptor().Fields().ByName("next_page_token"), protoreflect.ValueOfString(pageToken))
}
