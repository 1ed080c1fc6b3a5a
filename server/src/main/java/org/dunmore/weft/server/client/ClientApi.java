package org.dunmore.weft.server.client;

import java.util.Map;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.media.MediaReader;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.abuse.ReportEndpoints;
import org.dunmore.weft.server.client.abuse.ReportQueue;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.account.Devices;
import org.dunmore.weft.server.client.account.LoginEndpoints;
import org.dunmore.weft.server.client.account.RegistrationEndpoints;
import org.dunmore.weft.server.client.account.RegistrationTokens;
import org.dunmore.weft.server.client.account.ServiceSessions;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.appservice.ServiceAliases;
import org.dunmore.weft.server.client.appservice.ServiceApi;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.client.keys.KeysApi;
import org.dunmore.weft.server.client.levels.LevelEdits;
import org.dunmore.weft.server.client.pusher.PushApi;
import org.dunmore.weft.server.client.room.Admissions;
import org.dunmore.weft.server.client.room.Aliases;
import org.dunmore.weft.server.client.room.CatchUpInterceptor;
import org.dunmore.weft.server.client.room.ChangeNotices;
import org.dunmore.weft.server.client.room.CreateRoomEndpoint;
import org.dunmore.weft.server.client.room.LostChangeNotifier;
import org.dunmore.weft.server.client.room.MembershipEndpoints;
import org.dunmore.weft.server.client.room.Memberships;
import org.dunmore.weft.server.client.room.OperatorRooms;
import org.dunmore.weft.server.client.room.PasswordReminder;
import org.dunmore.weft.server.client.room.Profiles;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.client.room.RoomDirectory;
import org.dunmore.weft.server.client.room.RoomSummaryEndpoint;
import org.dunmore.weft.server.client.room.RoomUsage;
import org.dunmore.weft.server.client.room.SendEndpoints;
import org.dunmore.weft.server.client.room.ServerAcls;
import org.dunmore.weft.server.client.room.ServerNotices;
import org.dunmore.weft.server.client.room.SpaceHierarchy;
import org.dunmore.weft.server.client.room.SpaceRooms;
import org.dunmore.weft.server.client.room.Transactions;
import org.dunmore.weft.server.client.search.UserPublisher;
import org.dunmore.weft.server.client.search.UserSearch;
import org.dunmore.weft.server.client.status.BanQueries;
import org.dunmore.weft.server.client.status.Reachability;
import org.dunmore.weft.server.client.status.StatusEndpoints;
import org.dunmore.weft.server.client.sync.TimelineApi;
import org.dunmore.weft.server.client.upgrade.RoomUpgrades;
import org.dunmore.weft.server.client.upgrade.UpgradeLinks;
import org.dunmore.weft.server.client.upgrade.UpgradeServices;
import org.dunmore.weft.server.client.urgent.UrgentEndpoints;
import org.dunmore.weft.server.client.userdata.AccountData;
import org.dunmore.weft.server.client.userdata.Filters;
import org.dunmore.weft.server.client.userdata.PushRuleEndpoints;
import org.dunmore.weft.server.client.userdata.Receipts;
import org.dunmore.weft.server.client.userdata.TypingUsers;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;

/** The Matrix client-server API of one server. Create and use it on the event loop. */
public final class ClientApi {
    private final Router router = new Router();
    private final SessionRouter routes;
    private final Accounts accounts;
    private final Profiles profiles;
    private final MembershipEndpoints membershipEndpoints;
    private final TimelineApi timeline;
    private final Reachability reachability;
    private final ServiceApi serviceApi;
    private final RoomUpgrades upgrades;
    private final RoomUsage roomUsage;
    private final OperatorRooms operatorRooms;
    private final Devices devices;
    private final ReportEndpoints reports;
    private final RegistrationTokens registrationTokens;

    public ClientApi(ServerContext context) {
        router.setExceptionMapper(ClientErrors::mapException);
        router.addAlias(SessionRouter.PREFIX, "r0");
        devices = new Devices(context);
        accounts = new Accounts(context, devices);
        ServiceSessions serviceSessions = new ServiceSessions(context, accounts, devices);
        routes = new SessionRouter(context, router, devices, accounts, serviceSessions);
        CapabilityEndpoints.addRoutes(context, routes);
        WebClient.addRoutes(router);

        registrationTokens = new RegistrationTokens(context);
        new RegistrationEndpoints(context, accounts, devices, registrationTokens, serviceSessions).addRoutes(router);
        LoginEndpoints logins = new LoginEndpoints(context, accounts, devices, serviceSessions);
        logins.addRoutes(routes);

        router.setInterceptor(new CatchUpInterceptor(context, routes));
        RoomAccess rooms = new RoomAccess(context, accounts);
        RemoteQueries queries = new RemoteQueries(context);
        profiles = new Profiles(context, rooms, accounts, queries);
        Aliases aliases = new Aliases(context, rooms, queries, new ServiceAliases(context), this::getView);
        RoomDirectory directory =
                new RoomDirectory(context, queries, room -> getTimeline().getView(room));
        KeysApi keys = new KeysApi(
                context,
                routes,
                devices,
                logins,
                queries,
                userId -> getTimeline().wakeUser(userId),
                room -> getTimeline().wakeMembers(room));
        Memberships memberships = new Memberships(context, rooms, accounts, profiles, queries, keys.getPolicy());
        Transactions transactions = new Transactions(context);
        profiles.addRoutes(routes);
        roomUsage = new RoomUsage(context, accounts, memberships);
        operatorRooms = new OperatorRooms(context, rooms, accounts, memberships, aliases, directory);
        aliases.addRoutes(routes);
        directory.addRoutes(routes);
        SpaceRooms spaceRooms = new SpaceRooms(context, queries, directory, this::getView);
        new SpaceHierarchy(spaceRooms).addRoutes(routes);
        new RoomSummaryEndpoint(spaceRooms, aliases, memberships).addRoutes(routes);
        Admissions admissions = new Admissions(
                context,
                rooms,
                memberships,
                queries,
                directory,
                spaceRooms,
                this::getView,
                userId -> getTimeline().wakeUser(userId));
        UserPublisher.startPublishing(context, accounts, profiles);
        new UserSearch(context, accounts, profiles, room -> getTimeline().getView(room)).addRoutes(routes);
        new CreateRoomEndpoint(context, memberships, aliases, directory, transactions).addRoutes(routes);
        membershipEndpoints = new MembershipEndpoints(routes, rooms, memberships, aliases, admissions);
        membershipEndpoints.addRoutes(userId -> getTimeline().hasMissingJoin(userId));

        Counter stream = new Counter(context.store(), "stream");
        Filters filters = new Filters(context);
        AccountData accountData = new AccountData(
                context, stream, (userId, roomId) -> getTimeline().handleAccountData(userId, roomId));
        Receipts receipts = new Receipts(
                context,
                rooms,
                accountData,
                stream,
                room -> getTimeline().getView(room),
                room -> getTimeline().getMessageIndex(room),
                room -> getTimeline().handleReceipt(room));
        filters.addRoutes(routes);
        accountData.addRoutes(routes);
        receipts.addRoutes(routes);
        TypingUsers typing =
                new TypingUsers(context, stream, room -> getTimeline().wakeMembers(room));
        typing.addRoutes(routes, rooms);
        timeline = new TimelineApi(
                context,
                new UserData(
                        routes, transactions, memberships, admissions, filters, stream, accountData, receipts, typing));
        timeline.addRoutes(router);
        router.addRoute("GET", "/_weft/client/v1/boot", request -> {
            var _ = routes.authenticateRequest(request);
            return Response.fromJson(Map.of("boot_id", Long.toHexString(timeline.getBootId())));
        });
        typing.loadStamps();
        ServerNotices notices =
                new ServerNotices(context, rooms, memberships, accounts::canBeMember, accountData::tagNoticeRoom);
        ChangeNotices changeNotices = new ChangeNotices(context, notices, new UpgradeLinks(context, this::getView));
        LostChangeNotifier notifier = new LostChangeNotifier(context, changeNotices);
        reports = new ReportEndpoints(context, rooms, keys.getServerMessages(), notices, this::getView);
        reports.addRoutes(routes);
        routes.setTemporaryPasswordListener(new PasswordReminder(context, notices)::remindUser);
        upgrades = new RoomUpgrades(
                new UpgradeServices(
                        context, rooms, memberships, aliases, directory, accountData::copyRoomSettings, changeNotices),
                this::getView);
        upgrades.addRoutes(routes);
        LevelEdits levelEdits = timeline.createLevelEdits(context.store());
        new SendEndpoints(
                        routes,
                        rooms,
                        transactions,
                        memberships,
                        aliases,
                        levelEdits,
                        keys.getCitations(),
                        upgrades,
                        new ServerAcls(context, rooms),
                        this::getView)
                .addRoutes();
        notifier.startChecks();
        timeline.setSyncExtension(keys.getSyncExtension());
        new PushRuleEndpoints(accountData).addRoutes(routes);
        PushApi.startPushing(
                context,
                routes,
                devices,
                timeline.getServices(),
                timeline::getMessageIndex,
                keys.getSyncExtension()::withholdsRoom);
        serviceApi = new ServiceApi(context, serviceSessions, accounts, timeline, aliases::listAliases);
        serviceApi.addRoutes(routes);
        new BanQueries(context, queries).addRoutes(routes);
        new UrgentEndpoints(
                        context,
                        routes,
                        rooms,
                        this::getView,
                        userId -> accountData.getPushRules(userId).getIgnoredIds())
                .addRoutes();
        reachability = new Reachability(context);
        new StatusEndpoints(context, routes, rooms, timeline, reachability, receipts).addRoutes();
    }

    private TimelineApi getTimeline() {
        return timeline;
    }

    public MembershipEndpoints getMembershipEndpoints() {
        return membershipEndpoints;
    }

    public RoomView getView(Room room) {
        return timeline.getView(room);
    }

    public MediaReader createMediaReader(Session session) {
        ApplicationService service = session.service();
        return new MediaReader(
                session.userId(), service == null ? null : room -> serviceApi.createFilter(service, room));
    }

    public SessionRouter getSessionRouter() {
        return routes;
    }

    public Router getRouter() {
        return router;
    }

    public ReportQueue getReportQueue() {
        return reports.getQueue();
    }

    public RoomUsage getRoomUsage() {
        return roomUsage;
    }

    public OperatorRooms getOperatorRooms() {
        return operatorRooms;
    }

    public Devices getDevices() {
        return devices;
    }

    public RoomUpgrades getUpgrades() {
        return upgrades;
    }

    public Reachability getReachability() {
        return reachability;
    }

    public Accounts getAccounts() {
        return accounts;
    }

    public Profiles getProfiles() {
        return profiles;
    }

    public RegistrationTokens getRegistrationTokens() {
        return registrationTokens;
    }
}
