-- Asks the local emberfs node for the primary of a user's volume. From lua_settings:
--
--   EMBERFS_LOCATE   the URL that locates the directory of homes
--   EMBERFS_NODE     this server's node
--   EMBERFS_HOSTS    a file with each node's Dovecot, as NODE=ADDRESS. All use the same ports.

-- A home's path within that directory. It must agree with mail_home.
local HOME = "%{user | md5 | hexlify | substr(0, 1)}/%{user}"

-- The name in peer.pem. A server that cannot prove it gets no password and no mail.
local PEER = "peer.emberfs.invalid"
-- The service lmtp-peer, which has TLS from the start. The other protocols use STARTTLS.
local LMTP_PORT = "2424"
local PLAIN_PORTS = { ["993"] = "143", ["995"] = "110" }
-- A load balancer may have come to a port of its own, which wants the PROXY protocol. These must not.
local USUAL_PORTS = { imap = "143", pop3 = "110", sieve = "4190" }

local settings, client

function script_init(given)
  settings = given
  return 0
end

function auth_passdb_get_cache_key()
  return "%{original_user}\t%{real_local_port}"
end

local function primary(home)
  client = client or dovecot.http.client { request_timeout = "1s", request_max_attempts = 1 }
  local name = home:gsub("%W", function(c) return ("%%%02X"):format(c:byte()) end)
  local response = client:request { url = settings.EMBERFS_LOCATE .. name, method = "GET" }:submit()
  return response:status() == 200 and response:payload():match('"primary":(%d+)')
end

local function address(node)
  for line in io.lines(settings.EMBERFS_HOSTS) do
    local host = line:match("^%s*" .. node .. "%s*=%s*(%S+)")
    if host then return host end
  end
end

-- watch.py keeps this file in Dovecot's base_dir.
local function is_down(host)
  local file = io.open("emberfs-down")
  if not file then return false end
  local hosts = file:read("a")
  file:close()
  return ("\n" .. hosts):find("\n" .. host .. "\n", 1, true)
end

local function port_for(request)
  local is_direct = request:var_expand("%{remote_ip} %{remote_port}")
    == request:var_expand("%{real_remote_ip} %{real_remote_port}")
  local port = request:var_expand("%{real_local_port}")
  return not is_direct and USUAL_PORTS[request:var_expand("%{protocol}")] or PLAIN_PORTS[port] or port
end

-- A user whom it cannot place is served here, and so is one whose server does not answer. So is a connection that another
-- server has passed on: in a move, two nodes can each name the other, and a delivery would go back and forth until it bounced.
function auth_passdb_lookup(request)
  local was_passed_on = request:var_expand("%{passdb:forward_emberfs | default}") == "1"
  local node = not was_passed_on and primary(request:var_expand(HOME))
  local host = node and node ~= settings.EMBERFS_NODE and address(node)
  if not host or is_down(host) then return dovecot.auth.PASSDB_RESULT_NEXT end
  local fields = { proxy = "y", forward_emberfs = "1", host = PEER, hostip = host, noauthenticate = "y" }
  if request:var_expand("%{protocol}") == "lmtp" then
    -- Without destuser the recipient would lose its domain, and Sieve would send no vacation reply.
    fields.ssl, fields.port, fields.destuser = "yes", LMTP_PORT, request:var_expand("%{original_user}")
  else
    -- With its multiplexing on top of TLS, Dovecot 2.4.1 now and then holds a reply back until the next one comes.
    fields.starttls, fields.port, fields.proxy_no_multiplex = "yes", port_for(request), "y"
  end
  return dovecot.auth.PASSDB_RESULT_OK, fields
end
